# About 140 healthy workers were given up while a fleet started

**Found by** a model, in the first of [two runs of 40 TB](../forty-terabytes.md).

**How it showed.** Between 9 and 13 s, about 140 of 3,000 workers lost their leases. The result was exact, but the job took that for its rate of losses and checkpointed more often.

**Cause.** Not known, and the run's timeline is lost. Two rules fit. A lease of 10 s that began in the first 3 s would expire just then. And a stage of 3,000 slots may give up
186 silent workers at a time before their leases end.

**Open.** No fleet was at hand. With 100 workers starting on eight shared cores, `bench storm --scenarios distinct` ended no healthy lease. It has no marked test. A worker that is
given up costs its task a try only while other tasks thrive and none of them gets over such a loss, so it is unlikely to fail a job.
