# A commit under fast clocks is dated in the future

**Found by** the model that chose [whose clock dates a commit](../the-time-of-a-commit.md#whose-clock), as the cost of that choice.

**How it shows.** While most schedulers' clocks are fast alike, a commit gets their time. A query as of a moment after it lacks its rows, and the table's next commits are dated after it.

**No fix is possible** inside the cluster. A right leader with two followers that are 10 minutes fast sees just what a leader sees that is 10 minutes slow, with two followers that are right. The second must take the followers' time.
The store's clock can't decide, since it [may share a machine](wrong-machine-with-the-store-misdates-commits.md) with either side. And to date later commits before that one would let a query see them without it.

**Test.** `MajorityTimeTest.aCommitHasTheTrueTimeAlthoughMostClocksAreFast` is marked. The case "the leader is slow" in the same class is its opposite.
