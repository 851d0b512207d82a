# A query as of a past time answered differently when it was repeated

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was the others' leads.

**How it showed.** Beside steady inserts, 8 of 53 counts as of a moment ago had grown when they were repeated.

**Cause.** A snapshot is dated before it is sealed and served. A query in between missed a commit that later claimed to
be older than it.

**Fix.** The leader's clock dates a commit, and the leader answers such a query only once the commits that are already
dated have ended. [The time of a commit](../the-time-of-a-commit.md) has the design.

**Test.** `ExactWritesTest.aPastTimeGivesTheRowsOfEveryCommitThatIsDatedByThen`.

**Cost.** A query as of the last 15 minutes waits for a running commit stage of its tables, which for `expire_snapshots`
can be long.
