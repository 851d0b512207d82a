# A scheduler's crash failed a queued job whose table had been dropped

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** An acknowledged `INSERT … SELECT` waited for a worker, and its source was dropped. After a restart it met a conflict, and
could not be planned again.

**Cause.** Only the leader's memory said that the job had been admitted, so a new leader judged its reads anew.

**Fix.** The leader logs the admission of a job that reads tables. The job does not wait for that record, which is in the log before any
later drop is served. An accepted loss clears it, since the versions may have been given up.

**Test.** `RunningRightsTest.aNewLeaderRunsAQueuedJobWhoseTableAndSchemaWereDropped`.

**Cost.** One small record for each such job. It needs level 6.
