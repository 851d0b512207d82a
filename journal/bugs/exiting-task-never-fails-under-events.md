# With `Event` invocations, a task that ends its own worker was tried until its deadline

**Found by** a tester of the core, a model.

**How it showed.** Job code called `System.exit(3)` on an otherwise idle cluster with `--invocation-type Event`. The job still ran after 25 tries, where the manual says 20.

**Cause.** The platform reports no end of such an invocation. The leader sees only a closed connection, as it does when a sound job's worker is killed, and since
[K25](k25-twenty-lost-workers-fail-a-sound-job.md) that costs nothing unless other tasks thrive.

**Fix.** While a task has lost three workers in a row with no explanation, the leader invokes synchronously, and so hears how the next ones end. At most 256 such
calls are open at once. The tester's job now fails after 23 tries, with its exit status. Lambda words an exit with status 0 as "exited without providing a reason", which now counts too.

| Other way | Why not |
|---|---|
| Charge every closed connection | It brings K25 back |
| A shutdown hook that reports the exit | It misses a halt, a crash and a kill for memory, and needs a new message |
| Watch from the first loss | Under 5% faults some task has nearly always just lost a worker, so `Event` would save no connections |

**Test.** `FailureOwnerTest.amongEventsALoneTaskThatEndsItsWorkersFailsThreeTriesLater` replaces a marked test, whose platform never reported an end however it was called.
`workersAreWatchedOnlyUntilTheTaskGetsOverItsLosses` and `InvokerTest.amongEventsABoundedNumberOfWatchedCallsHearHowTheirWorkersEnd` show the bounds.

**Cost.** Up to 256 more connections to the platform.
