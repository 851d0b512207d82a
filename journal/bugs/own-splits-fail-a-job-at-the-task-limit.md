# A job's own splits and merges failed it at the limit on tasks

**Found by** a model that was [judging loosened tests](../loosened-tests.md), in 6 of 40,000 simulator seeds. It was not
shown on real processes, and no release had it.

**How it showed.** `the job has grown to 41 tasks, and the cluster holds at most 40`, for a job whose plans fit. The first
3,000 seeds, which CI runs, had no such case. Any change that draws new runs had about one chance in three of adding one.

**Cause.** Since [planned stages count against `--max-tasks`](tasks-planned-at-run-time-crash-the-schedulers.md), a plan was
added to all the tasks that its job held. Those include what the leader had added by splitting and merging, so the same job
passed or failed by its luck with stragglers. It took a `--max-tasks` near the size of one job.

**Fix.** A job's own splits and merges no longer count against its plan. They still count against other jobs. Teaching the
simulator to excuse the failure would have been shorter, and would have hidden it.

**Test.** `TaskRoomTest.aJobsOwnSplitsDoNotCountAgainstItsPlan`, with and without a wait for room. The six seeds pass.
`aJobsOwnSplitsDoNotCountAgainstTheMostTasksThatAJobMayPlan` covers the fixed limit.

**Cost.** The cluster can exceed the limit by one job's splits and merges, as it already could after a submit. The fixed limit
of 250,000 tasks for a job had the same mistake, in 0.3.0 too. It is a rule of the log, so jobs of earlier releases still replay
by the old count.
