# A late UNION with an old copy doubles the rows that have changed

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** A job is now refused if any input was made from an older version of the path that it replaces, or by way of a path that several keys have written, whatever its query does. The test is `LateStepsTest`.

## As it stood in 0.4.0

This is **open**, and 0.3.0 does the same.

**Found by** a tester of the fixes, a model.

**How it shows.** One task stages the total with a new row, another job changes a column, and `total UNION staged` then exits 0 with each row twice.

**Cause.** A job that keeps every row and column of the newest version passes, whatever else it reads.

**What was tried.** [A record of each result's columns](../where-columns-come-from.md) did not cover it. By their levels, refusing it would refuse a late `total UNION ALL delta`.

**Test.** One case of `LateStepsTest` is marked as expected to fail.
