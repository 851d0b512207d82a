# A late write can put back a file of a pruned version

**Found by** the tests of 0.3.0 under storage faults. The manual already held it.

**How it shows.** A worker sends a write twice, and the store applies the first copy after the version has been published, replaced and pruned. The file stays in the bucket.
No manifest names it, so no answer changes.

**Cause.** A prune finds files through their manifest, which is gone. The job's last sweep spares what the job published.

**Open.** No fix was built. The last sweep could delete all of a pruned job's files, but the log calls a job pruned before its manifest is deleted, and after
[a loss](../accepting-a-loss.md) two versions can share its files. A mistake there would lose a result, where this fault costs one file's space. A write that is later than that sweep would stay in any case.

**Test,** expected to fail: `ManifestsTest.aPruneRemovesAFileThatALateWritePutBack`.
