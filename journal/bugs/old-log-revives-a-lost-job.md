# A restored log showed a lost job as succeeded

**Found by** a tester of the operator's tools, a model.

**How it showed.** The bucket went back to before day 2, and the loss was accepted. Then the log went back to before that acceptance. Day 2
showed as succeeded and pruned, and its retry exited 0 with day 1's rows in the output.

**Cause.** Day 1 had been published again above day 2. Only the lost log knew why, and a void receipt was heeded only for a job that had not
succeeded.

**Fix.** The disk [lists every job that was given up on it](../accepting-a-loss.md#several-disks), and each acceptance fails those.

**Test.** `ChangedDiskTest.aLostJobStaysLostWhenTheLogGoesBackToBeforeTheAcceptance`; the simulator's `ManyDisks`; `losses.pml`.
