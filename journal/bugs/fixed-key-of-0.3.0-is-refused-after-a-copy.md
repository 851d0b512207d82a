# A fixed key of 0.3.0 was refused after a copy, though new files had come

**Found by** a tester of the fixes, a model, who read the change and then showed it on real processes.

**How it showed.** Each run exited 1 for as long as the history kept the job.

**Cause.** Any doubt refused the job, even one that would replace only its own result.

**Fix.** A doubt refuses a job only if another key has published at its path since.

**Test.** `UpgradedKeysTest.afterACopyATaskMayReplaceOnlyItsOwnResult`.
