# `wait` reported a committed statement as failed

**Found by** the tester of leads, a model that wrote none of the code.

**How it showed.** An attached `INSERT` met a conflict and committed at its second try. `wait` on the id that it had printed
exited 1. With the command killed, `wait` made no next try.

**Cause.** An attached command's tries had random submit keys, and only a detached one kept what a next try needs.

**Fix.** Every try has a key that follows from the one before, and every statement keeps its recipe. See [one outcome for a
statement](../one-outcome-for-a-statement.md).

**Test.** `OneOutcomeTest.aWaitFindsTheTriesOfAnAttachedStatement`, and `RacingDriversTest`.

**Cost.** The recipe takes a few hundred characters of each job's source in the log.
