# A commit's copy landed on a restored backup, and ruined a table

**Found by** the tester of restores, a model that wrote none of the code. 0.5.0 has it too.

**How it showed.** The disk failed while the leader stored the copy of an expiry. After the restore, `accept-loss` kept that unconfirmed commit, whose head the backup lacked, and the table could not be read.

**Cause.** The write was retried until some disk took it, and a rebuild never goes back past a commit that releases files.

**Fix.** On a disk that is older than the log, the rebuild ignores the copies and marks of commits that the log has sealed and never served.

**Still open.** If the log is then lost too, nothing shows that the copy came late. `BusyRestoresTest.aLateCopyDoesNoHarmThoughTheLogIsLostToo` is marked as expected to fail.
Writing each copy beside a witness would prevent it. That was not tried, and today's form of it takes seven requests in a row for each commit.

**Test.** `BusyRestoresTest.whatTheLeaderStillWritesThereDoesNotCount`, which failed without the fix.

**Cost.** None.
