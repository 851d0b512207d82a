# `accept-loss` failed past jobs of `doctor`

**Found by** a tester of the operator's tools, a model.

**How it showed.** After any accepted loss, each earlier trial job showed as failed, and had a tombstone at the top of the bucket.

**Cause.** `doctor` deleted its manifest and file without telling the log, which is just what a loss looks like.

**Fix.** It publishes in the analyst's folder of printed results, and removes the output as `sql` does.

**Test.** `CopiedBucketTest.theJobsOfDoctorAreNotTakenForLost`.

**Cost.** Each run leaves a hidden tombstone and an `rm` job, as a printed query does. Trial jobs of 0.3.0 are still taken for lost until they leave the history.
