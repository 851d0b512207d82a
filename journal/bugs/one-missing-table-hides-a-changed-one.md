# One missing table made a retry skip the new rows of another

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** A removed input is a change, so the retry is refused by default. `--on-change keep` returns the job, and needs no plan. The test is `CleanedUpInputTest.aRetryMayKeepItsJobOnceATableWithNoColumnListHasGone`.

## As it stood in 0.4.0

**Found by** a tester of the fixes, a model. 0.3.0 failed instead.

**How it showed.** One of a task's two tables was removed and the other got a new file. The retry exited 0 as a repeat.

**Cause.** Planning stops at the first missing table, and that was taken for a clean-up.

**Fix.** A listing ends with a short hash of each table. The client plans again with missing tables as empty ones, and returns the job only if the others are as they were. A step of an append needs no such look. A job of one table went without it at first, but a second tester showed that a table in which the filter had found nothing was not counted. That short cut is now taken only if the second plan fails. A location counts as one table, even with several names in braces.

**Test.** `CleanedUpInputTest.aMissingTableHidesNoChangeOfAnother` and `aTableInWhichTheFilterFoundNothingHidesNoChangeEither`.

**Cost.** Up to 90 more bytes for a remembered result. The retry fails for its missing input, as in 0.3.0, if the job is of that version, read over ten tables, or can't be planned without the missing one, or if a copy has changed the other tables' ETags.

**Still open.** A retry fails, as in 0.3.0, if one of several tables has gone and has no column list, since the others can't be seen without a plan. `aRetryReturnsItsJobOnceATableWithNoColumnListHasGone` is expected to fail.
