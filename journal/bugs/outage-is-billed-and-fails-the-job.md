# A job was billed for an outage of the schedulers, and failed on its cost limit

**Found by** a tester of the core, a model.

**How it showed.** With 100 s between `down` and `up`, four tasks that had run for 3 s showed 431 worker-seconds, and their job failed. At 3,000 workers, 17 minutes of outage reach the default limit.

**Cause.** A lease was billed from its grant to its end, and the new leader judged the cost before it had ended the leases of dead workers.

**Fix.** A worker that never dials the new leader is billed until its last checkpoint, which is the last that the log knows of it.
The record that ends its lease says so. A job's limits are not judged until such leases have ended, which takes one lease's term.

| Other way | Why not |
|---|---|
| Bill it for 90 s more, which is how long it goes on without a leader | Built first. The tester's job still failed, for 361 worker-seconds that nobody had spent |
| Bound every lease by a lifetime | An outage would still add up to $60 at 3,000 workers |
| Bound every expired lease by its last checkpoint | A frozen worker is billed, and checkpoints can be minutes apart |
| Log a credit as a record of its own | A failover between the two records would credit twice, or not at all |

**Test.** `JobLimitsTest.aWorkerThatIsLostInAnOutageIsBilledUntilItsLastCheckpoint`.

**Cost.** One field of a log record. The figure is too low if the workers outlived the schedulers. A job that is cancelled in the first term after an outage still shows the whole outage in its cost.
