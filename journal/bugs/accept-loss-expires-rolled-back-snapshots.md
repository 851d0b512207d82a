# `accept-loss` expired snapshots that had been rolled back

**Found by.** The tester of the latest fixes, a model that wrote none of the code.

**How it showed.** The expiry with which `accept-loss` [renews deletions](l63-erased-rows-stay-after-a-loss.md) deleted
rolled-back snapshots that were over seven days old. No release had this.

**Cause.** It was meant to expire nothing, by a huge `retain_last`. But that counts only the current snapshot's
ancestors.

**Fix.** It gives a retention of a hundred years instead.

**Test.** `UpkeepTest.theExpiryThatRenewsDeletionsKeepsAnOldSnapshotThatWasRolledBack`, which failed with the earlier retention.

**Cost.** None.
