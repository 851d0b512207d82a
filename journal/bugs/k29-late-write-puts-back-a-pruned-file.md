# A late write can put back a file of a pruned version

**Found by** the tests of 0.3.0 under storage faults. The manual already held it.

**How it shows.** A worker sends a write twice, and the store applies the first copy after the version has been published, replaced and pruned. The file stays in the bucket.
No manifest names it, so no answer changes.

**Cause.** A prune finds files through their manifest, which is gone. The job's last sweep spares what the job published.

**Fix.** The last sweep of a job that the log calls pruned deletes all of its files that no manifest names. It looks for the manifest first, since the log says so before the prune begins.

**Still open** for a write that is later than that sweep, and in a cluster that has accepted [a loss](../accepting-a-loss.md). There the log also calls a job pruned if one disk lacked its result.

**Tests.** `SweepOfPrunedFilesTest`, which failed without the fix. `ManifestsTest.aPruneRemovesAFileThatALateWritePutBack` is expected to fail.

**Cost.** None, unless such a file is there.
