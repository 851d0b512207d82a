# A carriage return in a constant became a line feed

**Found by** a tester of the clients, a model.

**How it showed.** `replace(note, '\r', '')` with a real carriage return, as a Python string gives, removed the line feeds and kept the returns. 0.3.0 did too.

**Cause.** `Script` changed every line end of the file to a line feed before it looked for quotes.

**Fix.** The text is no longer changed. A comment ends at either character, and places in errors count all three kinds of line end, as Calcite does.

**Test.** `ScriptTest.lineEndsInsideQuotesStayAsTheyAre`.

**Cost.** A constant of several lines, in a file that was saved on Windows, now holds that file's line ends, as it does in DuckDB.
