# Jobs stayed failed on the disk that held their results

**Found by** a tester of the operator's tools, a model.

**How it showed.** A loss was accepted on an old disk, and then on the right one. A job whose version had been pruned there stayed failed,
and its key returned that failure.

**Cause.** Only a manifest or a receipt could make a failed job succeed again.

**Fix.** Each acceptance decides every job's state anew, from the newest whole version and the [jobs that were given up on that
disk](../accepting-a-loss.md#several-disks).

**Test.** `ChangedDiskTest.prunedJobsHaveSucceededAgainOnceTheRightDiskIsAccepted` and
`appendsThatHaveLeftTheHistoryCountAgainOnTheRightDisk`; the simulator's `ManyDisks`; `losses.pml`.
