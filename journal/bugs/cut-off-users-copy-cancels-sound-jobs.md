# A copy of `users` that stalled inside a line cancelled sound jobs

**Found by** the tester of the fixes to rights, a model that wrote none of the code. [The fix for typos](failover-skips-the-cancel-of-a-removed-users-jobs.md) caused it, and it was never released.

**How it showed.** An unchanged file was copied in place, and stood still for 6 s in the middle of a line. The job of a user further down was cancelled.

**Cause.** Half a line counted as a typo, which no longer shields other users.

**Fix.** A file removes nobody if its last line has no end and is the start of a sound line. A typo there is no such start.

**Test.** `LeaversTest.aCopyThatStallsInsideALineRemovesNobodyButATypoThereShieldsNobody`.

**Cost.** None. A copy that stalls just after a sound line still looks like a removal, since it is the same file.
