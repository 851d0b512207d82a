# A late day's keyed file was refused at its summary by month

**Found by.** A tester of tables, a model that wrote none of the code, before the cause was released.

**How it showed.** A daily file added its day and overwrote that month's partition of a summary. Day 4 failed, day 5 ran, and day 4's retry was refused halfway.

**Cause.** A failed statement guarded every partitioned table that a later one overwrites.

**Fix.** It [leaves out](../keeping-newer-work.md#the-later-statements-of-a-file) what is rebuilt only from tables that the file has changed, also by way of a view or a scratch table.

**Test.** `NewerWorkTest.aLateDayRebuildsItsMonthsSummary`.

**Still open.** These late days that 0.5.0 ran are refused after their first statement. Each has a test in `OpenRetryBugsTest` that is marked as expected to fail.

| The later statement | Test |
|---|---|
| A partitioned summary that joins a table which the file does not change | `aLateDayRebuildsAPartitionedSummaryThatJoinsAnUnchangedTable` |
| A partitioned summary that has a subquery, `VALUES` or `UNNEST`, or whose file later deletes from, updates or merges into its source | `aLateDayRebuildsASummaryThatHasASubqueryOrPrecedesARetention` |
| Such a join in a transaction that deletes with a `WHERE` and inserts. A tester, a model, found it. Sparing what has no parameter would let a templated day through | `aLateDayRefillsASummaryThatJoinsAnUnchangedTable` |
| A summary that is replaced whole and uses a parameter | `aLateDayRebuildsAWholeSummaryThatUsesAParameter` |
| A `DELETE` and `INSERT`, once the next day has run `optimize` and an expiry | `aLateDayRefillsItsRowsAfterTheNextDaysOptimizeAndExpiry` |

**Cost.** A summary that also joins another table is still refused. Letting it through lost newer rows, since a load that joins a dimension which the file has filled is the same request. A correction by hand of such a partition is rebuilt too.

**In 0.7.0.** [A keyed file is one transaction](../a-file-is-one-transaction.md), so such a day is absent and not half applied, and `--replace-newer` runs it. Its tests are now in `LateDaysTest`, with no marks.
