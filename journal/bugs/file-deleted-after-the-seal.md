# A job succeeds though another tool has deleted its file since the seal

This lies [beyond any engine](../what-no-engine-can-see.md), and the promises rest on its not happening.

**Found by.** The tester who checked a record of requests, a model that wrote none of the code. Its probe goes by the name K7, as does
[damage before the seal](k7-large-damaged-output-is-published-on-minio.md), which is fixed.

**How it shows.** The probe waits for the seal in the audit trail, and deletes the job's files with an S3 client. The job succeeds, 220 ms after the seal in one run, and `get` fails.

**Cause.** The files are checked before the seal, and the seal is final.

| Option | Why not |
|---|---|
| Check again before the manifest, or before the success | The delete can come just after any check, since no store orders it with the log |
| Fail or roll back a sealed job whose file is gone | A deposed leader may still write the manifest. A job that was called failed would then be the newest version |
| Let such a job wait | It could never end, and would hold its path, so the result could not be published again |

So this is the same as a delete just after the success. It gives no wrong answer: readers fail and name the file, and `prune` keeps the last good version.

**Test.** `PublishingTest.aJobWhoseFileIsDeletedAfterTheSealDoesNotSucceed` is expected to fail.
