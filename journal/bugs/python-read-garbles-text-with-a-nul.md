# Python's `read` changed or refused text with a NUL

**Found by** a tester of the clients, a model.

**How it showed.** Late in a CSV result, `a\0"b"` came back with its quotes doubled, and a value that ended in a NUL failed the read. The file was right. 0.3.0 did too.

**Cause.** Arrow's CSV parser. It fails only after many long values, which fits its word-at-a-time search for quotes taking a NUL for the end of a word. Its source was not read.

**Fix.** Each NUL becomes the byte 0xFF, which UTF-8 never has, and is put back after the parse. Python's own `csv` module was the other way, but before 3.12 it can't tell a null from an empty string.

**Test.** `test_text_with_a_nul_comes_back_exactly`.

**Cost.** Two more passes over the text, which were not timed.
