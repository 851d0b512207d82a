# `accept-loss` went back to the closing copy of a move that had failed under 0.5.0

**Found by** the tester of leads, by reading. It is a model that wrote none of the code.

**How it showed.** The old cluster went on after such a move. Its next `accept-loss` rebuilt the catalog as of the day of the move, and said nothing.

**Cause.** 0.5.0 wrote its closing copy before it had stopped the old cluster, a million numbers above all commits, and a rebuild starts from the highest.

**Fix.** A closing copy now says that it was written behind a fence. `FailedMoves` passes over any other if the log does not know it, a commit below it was sealed later,
and no commit follows it. If commits follow on both sides, the rebuild refuses and names both. That compares two clusters' clocks, so a commit within their difference of the move can be missed.

**Test.** `TakeoverTest.theClosingCopiesOfMovesThatFailedUnderTheLastReleaseCostNothing` and `ifBothClustersWentOnAfterSuchAMoveTheOperatorChooses`. Both failed without the fix.

**Cost.** After a move under 0.5.0 that lost some of the old cluster's commits, the first rebuild without a log needs `--give-up-commits`.
