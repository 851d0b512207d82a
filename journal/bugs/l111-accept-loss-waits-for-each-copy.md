# `accept-loss` waited for each of a table's copies in turn

**Found by** the authors of 0.5.0. The manual stated it.

**How it showed.** With the latency of S3, a table of 10,000 commits kept the cluster stopped for over 20 minutes.

**Cause.** Each copy names the table's commit before it, so the check of its older files read one at a time.

**Fix.** An earlier pass has read all copies, and now notes each table's commits. The check reads eight of those ahead. It still goes by what each copy names, so a wrong note only costs a read.

**Test.** `RebuildsTest.aRebuildDoesNotWaitForEachOfATablesCopiesInTurn` counts rounds of requests. It allows 160 for 320 commits, and took 387 without the fix. No run on a store was timed.

**Cost.** Up to 200,000 commits' ids in the leader's memory while it rebuilds. Commits beyond those are read one at a time.
