# A copy of `users` that stalled inside a line cancelled sound jobs

**Since 0.7.0 [users are in the log](../users-in-the-log.md),** and the code and the tests that this entry names are gone.

**Found by** the tester of the fixes to rights, a model that wrote none of the code. [The fix for typos](failover-skips-the-cancel-of-a-removed-users-jobs.md) caused it, and it was never released.

**How it showed.** An unchanged file was copied in place, and stood still for 6 s in the middle of a line. The job of a user further down was cancelled.

**Cause.** Half a line counted as a typo, which no longer shields other users.

**Fix.** A file removes nobody if its last line has no end and is the start of a sound line.

**Test.** `LeaversTest.aCopyThatStallsInsideALineRemovesNobodyButATypoThereShieldsNobody`.

**Cost.** A copy that stalls just after a sound line, or inside a comment, still looks like a removal, since it is the same file.
`LeaversTest.aCopyThatStallsInsideACommentRemovesNobody` is expected to fail.

**Still open.** A later tester, also a model, showed that a typo can be such a start: a hash that lacks a digit, or a stray word, on a last line with no line break. The removed user's token is refused,
but her running `DELETE` commits. Those are the very bytes of a stalled copy, so only a time limit could tell them apart, and that was not tried.
`LeaversTest.aShortHashOnAnUnendedLastLineShieldsNobodyForLong` is expected to fail.
