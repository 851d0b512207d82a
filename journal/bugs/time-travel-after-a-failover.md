# The past could change after a failover

**Found by** the model that had the leader [date commits](../the-time-of-a-commit.md), by reading.

**How it showed.** It was not seen. A new leader whose clock is behind could date a commit before a time as of which the old one had answered a query.

**Fix.** From level 6, such a query logs its time first, unless the log has a later one. Every later commit is dated after it.

**Tests.** `CommitTimesTest` and `SkewedClocksTest.theNextLeaderKnowsUpToWhenThePastWasRead`.

**Cost.** One record for a query as of a time that is later than any before it.
