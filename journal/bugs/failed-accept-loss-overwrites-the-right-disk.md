# An `accept-loss` that had failed hid good outputs on the right disk

**Found by** a tester of the operator's tools, a model.

**How it showed.** Storage came back on an old disk, and died while `accept-loss` ran. The operator put the right disk back. One output then
showed an older version, another had gone, and their jobs had failed.

**Cause.** The leader retried the writes that it had planned for the old disk until storage took them.

**Fix.** All its work is done [beside a witness](../accepting-a-loss.md#one-disk), and ends on a disk that lacks it.

**Test.** `ChangedDiskTest.anAcceptanceThatIsCutShortChangesNothingOnTheRightDisk` and `anAcceptanceThatNobodyAwaitsChoosesNoDisk`;
`RestoreTest.aWriteOfAFailedAcceptanceNeverReachesTheRightDisk`; the simulator's `ManyDisks`; `losses.pml`.

**Cost.** After an acceptance that was cut short, the right disk needs `accept-loss` too, and the jobs that were unfinished fail.
