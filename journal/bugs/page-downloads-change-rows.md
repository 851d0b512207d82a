# The page's downloads did not read back as their rows

**Found by** a tester, a model that wrote none of the code, whose part was the clients.

**How it showed.** A row of one null was a blank line in CSV, `-Infinity` got an apostrophe, and a map's keys 10 and 2
changed places. The list of tables was also old on return, and a long text was cut inside an emoji.

**Cause.** Only digits counted as a number, and JavaScript sorts an object's keys if they are whole numbers. The view of
tables was kept when it was left, and text was cut by UTF-16 units.

**Fix.** A lone null is `""`, as Python's `csv` writes it. Keys that are numbers are marked while they are parsed. The
list is read again, and text is cut between characters.

**Test.** `AnalystsPageTest.aDownloadReadsBackAsItsRows`, `theListOfTablesIsReadAgainOnReturn` and
`aLongTextIsCutBetweenCharacters`. With the page of 0.5.0, each was seen to fail at its own assertion.

**Cost.** In a CSV of one column, a null and an empty text look alike. JSON Lines tells them apart.
