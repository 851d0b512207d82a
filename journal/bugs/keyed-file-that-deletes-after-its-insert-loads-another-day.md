# A keyed file that deleted other days after its insert loaded a later day

**Found by.** The model that tested the fixes of keyed files.

**How it showed.** Day 5 inserted its rows, deleted all others and stopped. Day 6 made its insert, and the retry of day 5 loaded both days with no error.

**Cause.** Under [the second rule](../what-a-keyed-file-may-read.md#the-second-rule), a conditional `DELETE` claimed its rows only if an insert followed it.

**Fix.** It claims them in either order, so the retry is refused.

**Test.** `KeyedFilesTest.aFileThatDeletesOtherDaysAfterItsInsertDoesNotLoadALaterOne`. It was seen to fail without the fix.

**Cost.** A file that appends to a shared table, prunes it and reads it is refused if others have meanwhile changed rows that meet the condition.
