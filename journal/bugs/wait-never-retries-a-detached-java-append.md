# `wait` made no next try for a detached Java append

**Found by** the tester of clients and histories, a model that wrote none of the code.

**How it showed.** The table gained a column while the job ran, and `wait` exited 1 after one try.

**Cause.** Only `mayfly sql` kept what a next try needs.

**Fix.** Every job that uses tables keeps its recipe. See [one outcome for a statement](../one-outcome-for-a-statement.md).

**Test.** `OneOutcomeTest.aWaitMakesTheNextTryOfADetachedJavaAppend`.

**Cost.** `wait` needs the same JAR at the same path.
