# A table with two daily updates was refused every day

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** Its request is that of a job which loses rows, so it stays refused by default. The caller can now declare it sound with `--allow-loop`, which the refusal names. The test is `DailyUpdatesTest.noTaskIsRefusedWhileEachDayEndsBeforeTheNextBegins`.

## As it stood in 0.4.0

**Found by** a tester of the fixes, a model. The [first form of the levels](../what-a-step-takes.md) had brought it in, and no release had it.

**How it showed.** Each day, `orders/DAY` took a column from `customers`, `customers` got its sign-ups, and a left join with the orders then recomputed one of its columns. All ran in order, and the third task was always refused.

**Cause.** A left join that replaces a column counted as unknown, and the orders had a column of an older version.

**Fix.** Such a step now has a level of its own. It may join an old input if the table has since only gained rows, or been changed in place.

**Test.** `StaleInputsTest.aTableMayGetNewRowsBetweenItsUseAndItsUpdate`.

**What is open.** If the table is filtered or updated through a staging path in between, the jobs are those of a [late update](late-update-by-left-join-drops-a-day.md), and are still refused.
Making the orders after that update, or leaving out `--retry`, gets past it. [A record of each result's columns](../where-columns-come-from.md) told such pairs apart, but lost other rows and was undone.
`StaleInputsTest.orBeFilteredThroughAStagingPathMeanwhile` is marked as expected to fail.
