# A late day's keyed file was refused at its summary by month

**Found by.** A tester of tables, a model that wrote none of the code, before the cause was released.

**How it showed.** A daily file added its day and overwrote that month's partition of a summary. Day 4 failed, day 5 ran, and day 4's retry was refused halfway.

**Cause.** A failed statement guarded every partitioned table that a later one overwrites.

**Fix.** It [leaves out](../keeping-newer-work.md#the-later-statements-of-a-file) what is rebuilt only from tables that the file has changed, also by way of a view or a scratch table.

**Test.** `NewerWorkTest.aLateDayRebuildsItsMonthsSummary`.

**Cost.** A summary that also joins another table is still refused. Letting it through lost newer rows, since a load that joins a dimension which the file has filled is the same request. A correction by hand of such a partition is rebuilt too.
