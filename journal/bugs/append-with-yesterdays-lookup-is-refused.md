# An append was refused if it joined yesterday's lookup and had a retention

**Found by** a tester of the fixes, a model. The [levels](../what-a-step-takes.md) had brought it in, and no release had it.

**How it showed.** Each day staged `total UNION ALL (new JOIN model/YESTERDAY)`, and its copy kept 30 days. All ran in order, and every second copy was refused.

**Cause.** The model held a column of an older total, and nothing showed that it only went into the new rows.

**Fix.** The [record of columns](../where-columns-come-from.md) shows that the total's own rows are only filtered, and that the model is a summary.

**Test.** `DailyUpdatesTest`, with the shapes "yesterday's model" and "LEFT JOIN with an old lookup".

**What is open.** An inner join of the total itself with an old lookup that has the total's keys is still refused. That is also the plan of a late `total JOIN sums/DAY`, which drops every row
that has been added since. Letting summaries pass was tried, and the shape "inner join with sums" was added to show what that would lose. A left join is not refused.
`DailyUpdatesTest.anInnerJoinWithYesterdaysKeysIsNotRefused` is marked as expected to fail.
