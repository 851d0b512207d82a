# After a loss of the log, an append whose staged rows had expired was applied twice

**Found by** a tester of the operator's tools, a model.

**How it showed.** The manual's append of two jobs ran for two days, and another tool then cleared the staging folder. The log went
back, the loss was accepted, and the commands were repeated. All exited 0, and the total held day 1 twice.

**Cause.** A receipt with no version at its path was taken for a job that had never published. Without the staging jobs, nothing
linked the newest total to the earlier days.

**Fix.** A job that another receipt names as its source is recalled too. If its staged rows have gone on into a result that stands,
it counts as pruned. To fail it would have told its user to submit it again.

**Test.** `RecalledKeysTest.anAppendWhoseStagedRowsHaveExpiredIsStillApplied`.
