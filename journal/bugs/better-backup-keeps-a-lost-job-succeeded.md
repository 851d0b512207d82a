# A job that a better backup lacked stayed succeeded

**Found by** a tester of the operator's tools, a model.

**How it showed.** The log was emptied and the bucket came from a backup of day 1, so day 4 published version 2. A backup of day 3, with version 3, was then accepted.
Day 4's job showed as succeeded and pruned, and its retry exited 0 without running.

**Cause.** A job below the kept version was taken for pruned, unless the disk listed it as given up. But a lost log uses versions again, so the job was of another history.

**Fix.** Such a job is lost if the disk lacks a receipt that it was due, or has another job's manifest at its version. The lineage keeps whether a receipt was due, so this outlasts the history.
Comparing the times of seals was weighed, but a clock that is wrong would then call a kept job lost.

**Test.** `ChangedDiskTest.aJobOfAnotherHistoryIsLostThoughTheDiskHasAHigherVersion` and the two after it; the forked disk of the simulator's `ManyDisks`.

**Cost.** At first only a job that could be a step of an append left a receipt, so another job still showed as succeeded if its rival had been pruned. Now every job with an output leaves one
(`ChangedDiskTest.soIsOneThatWasNoRetry`). That is one more write before each manifest, which was not timed. A lost log also gets all those jobs back.

**Jobs of 0.3.0** have no receipt, and none can be made for them. Calling such a job failed would let its key run again though its result was only pruned. So once its result is gone, its status says
`unverified` (`ChangedDiskTest.oneThatLeftNoReceiptIsUnverifiedOnceItsRivalWasPruned`). It says so after an ordinary prune too, since the log does not keep why a result is gone.
