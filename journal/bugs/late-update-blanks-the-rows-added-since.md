# A late join with staged values blanks or drops the rows added since

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** A job is now refused if any input was made from an older version of the path that it replaces, or by way of a path that several keys have written, whatever its query does. The test is `LateStepsTest`.

## As it stood in 0.4.0

This is **open**.

**Found by** a tester of the fixes, a model.

**How it shows.** `total LEFT JOIN staged` takes a column from the staged side alone. A row that was appended meanwhile gets a null, with exit 0. It is dropped if the next step filters by that column, or if the step keeps only a `GROUP BY` or `DISTINCT` of the total whole.

**Cause.** A step that keeps every row may join an old input if the table has only gained rows. The levels do not show which columns it keeps, and count a grouping as every row.

**What was tried.** [A record of each result's columns](../where-columns-come-from.md) mended it, but let other late steps lose rows, and was undone.

**Test.** Four cases of `LateStepsTest` are marked as expected to fail.
