# A removed table with no column list can hide another's new rows

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** A key that has succeeded no longer runs again unasked, and is not returned once an input has changed. The retry is refused until it says `--on-change keep` or `rerun`. The same goes for a removed name in braces, which was found later. The test is `CleanedUpInputTest.aTableWithNoColumnListAndNothingToReadHidesNoChange`, `RetryOptionsTest`.

## As it stood in 0.4.0

**Found by** the tester of the last history, a model. It is what remains of [one-missing-table-hides-a-changed-one](one-missing-table-hides-a-changed-one.md). 0.3.0 fails instead.

**How it shows.** A task reads two tables, and its filter finds nothing in one that has no column list. That one is removed, and the other gets a file. The retry exits 0 as a repeat.

**Cause.** No plan can be made without that table, and the job's listing has the hash of only the other. So it passes for a job of one table, which is returned once its input has gone.

**Open.** A count of all tables in the listing should close it. That was not tried.

**Test,** expected to fail: `CleanedUpInputTest.aTableWithNoColumnListAndNothingToReadHidesNoChange`.
