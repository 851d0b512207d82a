# A sealed job was weighed twice, and another job failed for it

**Found by** a tester of the core, a model, as a lead from reading. It was shown in a test of the scheduler's core, and no release had it.

**How it showed.** With room for 16 MiB, a job with 9 MiB of notes was sealed, and a small job beside it failed for lack of memory.

**Cause.** `Footprint` added a job's files to its tasks' segments, which are the same objects until the job ends. A sealed job can't be failed, so
the running ones were.

**Fix.** Files count only once their job has ended.

**Test.** `MemoryWatchTest.aJobTakesNoMoreRoomForBeingSealed`.

**Cost.** A member that loaded such a job from a snapshot does hold both lists, which the other half of its heap covers.
