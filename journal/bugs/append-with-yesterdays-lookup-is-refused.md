# An append is refused if it joins yesterday's lookup and has a retention

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** Its request is that of a job which loses rows, so it stays refused by default. The caller can now declare it sound with `--allow-loop`, which the refusal names. The test is `DailyUpdatesTest.anAppendWithARetentionMayJoinYesterdaysModel`.

## As it stood in 0.4.0

This is **open**, and 0.3.0 ran it.

**Found by** a tester of the fixes, a model.

**How it shows.** Each day stages `total UNION ALL (new JOIN model/YESTERDAY)`, and its copy keeps 30 days. All run in order, and every second copy is refused. A retention in a job of its own gets past it.

**Cause.** The model holds a column of an older total, and nothing shows that it only goes into the new rows.

**What was tried.** [A record of each result's columns](../where-columns-come-from.md) mended it, but let other late steps lose rows, and was undone.

**Test.** `DailyUpdatesTest.anAppendWithARetentionMayJoinYesterdaysModel` is marked as expected to fail.
