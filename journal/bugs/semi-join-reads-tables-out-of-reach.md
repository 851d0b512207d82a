# A semi join in a subquery read the wrong table

**Found** from a lead of a tester of SQL, a model, about a derived table on the right of a semi join. It then showed in 3,000 generated queries that nest joins
and reuse names, each of which was compared with a spelling that has unique names, in DuckDB and SQLite. 0.3.0 has the same faults.

**How it showed.** A derived table on the right that meant the outer query's `x` read the left side's. The `ON` read that of a table that is joined later.
Both gave wrong rows. And 202 of those queries were refused, most because a subquery's table had the name of the outer one whose column it read.

**Cause.** Such a join becomes an `EXISTS` in `WHERE`, where Calcite sees the whole `FROM`. Calcite also turns each bare name into `table.column`
and looks that up again, so that a nearer table of that name takes it.

**Fix.** `FromColumns` resolves every outer name by SQL's rules, where it did so only for `USING`. `TableNames` marks a table that hides another, so the
second look-up can't go astray. Messages leave the marks out. All 3,000 queries then agreed. DuckDB alone was no judge: it failed on some, and
differed from both SQLite and Mayfly on six.

A name that nothing in reach has is still left to Calcite, so a right side that reads its left side's column runs as in 0.3.0.

**Test.** `NamesAndLabelsTest.aSemiJoinReadsTheOuterRowAsAnyJoinDoes`, and three of its `subqueries`.

**Cost.** None known.
