# Sound keyed files were refused halfway on their first run

**Found by.** The model that tested the fixes of keyed files. No release had the bug.

**How it showed.** A file appended to a table, renamed it, rebuilt it and dropped the old one. It was refused after the rename, so the
table's name was gone. So were a file that moved bad rows to another table, one that drained an inbox, and a staging file after another's `optimize`.

**Cause.** If a file later emptied a table, every data file that it had not written counted as a stopped run's.

**Fix.** That rule was [undone](../what-a-keyed-file-may-read.md#a-rule-that-was-undone).

**Test.** `KeyedFilesTest.aFileThatHasNotEmptiedItsTableReadsTheRowsThatWereThere` and `anothersOptimizeDoesNotStopAFile`. Each case was seen to fail without the fix.

**Cost.** A file that empties its staging table only afterwards [loads what a stopped run left](keyed-file-loads-what-a-stopped-run-left.md), as in 0.5.0.
