# An old bucket that comes and goes twice, unseen, fails a running job

**Found by** the authors of 0.3.0, by reasoning. It has not been seen on real processes.

**How it shows.** A task misses its input on an old disk, and the right disk is back before the leader looks. The task's second try meets the same. The job fails for a missing input, and publishes nothing.

**Open.** The leader gets the same reports and the same listings as when the input is really gone. A third try only moves the count, and delays every honest failure.
Having the leader look for the file [has the same limit](../log-and-bucket.md#a-task-that-misses-its-input). A retry of the job succeeds.

**Test,** expected to fail: `FailureOwnerTest.aJobOutlastsAnOldBucketThatComesAndGoesTwiceBetweenTheLeadersLooks`.
