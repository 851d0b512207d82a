# A repeated `resume` failed while its statement committed

**Found by** the tester of histories, a model that wrote none of the code.

**How it showed.** Two `resume` commands followed one heir, which met a conflict. One committed, and the other exited 1.

**Cause.** The recipe went with the failed job's work, so only the first command could plan again.

**Fix.** Each try keeps its recipe in its source, and both commands run the same driver. See [one outcome for a
statement](../one-outcome-for-a-statement.md).

**Test.** `RacingDriversTest`.

**Cost.** None beyond that design's.
