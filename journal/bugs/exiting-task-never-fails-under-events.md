# With `Event` invocations, a task that ends its own worker is tried until its deadline

**Found by** a tester of the core, a model.

**How it showed.** Job code called `System.exit(3)` on an otherwise idle cluster with `--invocation-type Event`. The job still ran after 25 tries, where the manual says 20.

**Cause.** The platform reports no end of such an invocation. The leader sees only a closed connection, as it does when a sound job's worker is killed, and since
[K25](k25-twenty-lost-workers-fail-a-sound-job.md) that costs nothing unless other tasks thrive.

**Open.** Charging every closed connection would bring K25 back. A shutdown hook could report `System.exit`, but not a halt, a crash or a kill for memory. That has not been tried.
The job costs one try in 30 s until its deadline or cost limit.

**Test.** `FailureOwnerTest.aLoneTaskThatExitsUnreportedFailsAfterTwentyTries` is marked as expected to fail.
