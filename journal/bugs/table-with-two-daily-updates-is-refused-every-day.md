# A table with two daily updates was refused every day

**Found by** a tester of the fixes, a model. The [first form of the levels](../what-a-step-takes.md) had brought it in, and no release had it.

**How it showed.** Each day, `orders/DAY` took a column from `customers`, `customers` got its sign-ups, and a left join with the orders then recomputed one of its columns. All ran in order, and the third task was always refused.

**Cause.** A left join that replaces a column counted as unknown, and the orders had a column of an older version.

**Fix.** The [record of columns](../where-columns-come-from.md) shows that no old value of the table comes back through the orders. The first fix asked instead how the table had changed
meanwhile, and still refused the task after a change through a staging path.

**Test.** `RecordedColumnsTest.aTableMayChangeInAnyWayBetweenItsUseAndItsUpdate`, and `DailyUpdatesTest` with the shape "orders and a purge through staging".
