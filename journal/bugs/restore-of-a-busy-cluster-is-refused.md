# `accept-loss` refused a whole backup if the cluster had been busy

**Found by** the tester of restores, a model that wrote none of the code. No release had this.

**How it showed.** Clients wrote while the disk failed. After the restore, `accept-loss` asked for a copy that the backup never had.

**Cause.** The leader's write of a marker was retried until it landed on the backup, and any marker above the last confirmed one counted as proof of a current disk. The simulator's oracle did the same.

**Fix.** A marker that the log has only intended proves nothing.

**Test.** `BusyRestoresTest.whatTheLeaderStillWritesThereDoesNotCount`, which failed without the fix.

**Cost.** None.
