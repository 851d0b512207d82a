# An old bucket that comes and goes twice, unseen, fails a running job

**Found by** the authors of 0.3.0, by reasoning. It has not been seen on real processes.

**How it shows.** A task misses its input on an old disk, and the right disk is back before the leader looks. The task's second try meets the same. The job fails for a missing input, and publishes nothing.

**Fix.** The bundled store [states its newest marker](l22-old-disk-comes-and-goes-during-a-read.md) in each reply, and the worker reports the last that it saw.
If that is older than the marker at the grant, the report costs no try.

**Still open** on other stores. The leader gets the same reports and the same listings as when the input is really gone. A third try only moves the count, and delays every honest failure.
Having the leader look for the file [has the same limit](../log-and-bucket.md#a-task-that-misses-its-input). A retry of the job succeeds.

**Tests.** `FailureOwnerTest.aJobOutlastsAnOldBucketThatComesAndGoesTwiceBetweenTheLeadersLooks` and `LostHistoryTest.aJobWhoseInputAnOldBucketLacksWaitsForTheRightOne`.
`FailureOwnerTest.soItDoesOnAStoreThatSaysNothingOfItsDisk` is expected to fail.
