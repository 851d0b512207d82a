# One host's full disk failed a sound Java job

**Found by** the tester of the core, a model.

**How it showed.** All ten attempts went to the full host, and the job failed with "No space left on device", though
another host had room.

**Cause.** The worker could not store the job's JAR, and called that an exception of job code, which had not run yet.

**Fix.** It is reported with a new cause, `HOST`, and treated as a storage failure is: it costs nothing, the task
pauses, the job keeps off that host, and its status names the host.

**Test.** `TaskAttemptTest.aDiskThatCannotTakeTheJarIsTheHostsFaultAndAMissingJarIsNot` and
`FailureOwnerTest.aHostThatCannotStoreAJobsCodeIsWaitedOutAndPassedOver`. On real processes, the job reached
the healthy host in its sixth try, and on a single host it succeeded once the disk was freed.

**Cost.** A JAR that is larger than every host's disk now waits for its deadline, with the reason in its status.
