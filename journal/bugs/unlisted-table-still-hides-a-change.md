# A removed table with no column list can hide another's new rows

**Found by** the tester of the last history, a model. It is what remains of [one-missing-table-hides-a-changed-one](one-missing-table-hides-a-changed-one.md). 0.3.0 fails instead.

**How it shows.** A task reads two tables, and its filter finds nothing in one that has no column list. That one is removed, and the other gets a file. The retry exits 0 as a repeat.

**Cause.** No plan can be made without that table, and the job's listing has the hash of only the other. So it passes for a job of one table, which is returned once its input has gone.

**Open.** A count of all tables in the listing should close it. That was not tried.

**Test,** expected to fail: `CleanedUpInputTest.aTableWithNoColumnListAndNothingToReadHidesNoChange`.
