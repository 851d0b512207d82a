# A retried file renamed another day's rows into place

**Found by** the tester of the fixes, a model that wrote none of the code.

**How it showed.** Two days' files each overwrote `staged` and stopped. The first day's retry renamed it to `day_1`, with the
second day's rows.

**Cause.** The new check of keyed files looked only at what a statement reads, and a rename reads nothing.

**Fix.** A rename is checked as a read of its whole table.

**Test.** `KeyedFilesTest.aRetryDoesNotRenameAnotherDaysRowsIntoPlace`.

**Cost.** None beyond that check's.
