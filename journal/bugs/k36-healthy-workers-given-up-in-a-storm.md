# About 140 healthy workers were given up while a fleet started

**Found by** a model, in the first of [two runs of 40 TB](../forty-terabytes.md).

**How it showed.** Between 9 and 13 s, about 140 of 3,000 workers lost their leases. The result was exact, but the job took that for its rate of losses and checkpointed more often.

**Cause.** Not known, and the run's timeline is lost. Two rules fit. A lease of 10 s that began in the first 3 s would expire just then. And a stage of 3,000 slots may give up
186 silent workers at a time before their leases end.

**Since then.** The first workers of a storm were moved for having fetched longest, which a test in `StragglerTest` showed and which is fixed. Nothing shows that it was the cause here.
On [a later fleet of 500 machines](../losing-machines-at-the-peak.md), one start of 3,000 workers and three of 10,000 gave up no healthy worker. Two of the starts of 10,000 made 11 and 14 needless backups,
most of them while each host of one core was starting 21 JVMs. A backup ends no lease, and does not count as a loss.

Two starts of 24 workers on four busy cores gave up none either. Nor did one of 48 with no limit on how many start at once, or one of 3,000 simulated workers.

**Open.** The cause was never found, and the goal of no second attempt is still missed. It has no marked test. A worker that is
given up costs its task a try only while other tasks thrive and none of them gets over such a loss, so it is unlikely to fail a job.
