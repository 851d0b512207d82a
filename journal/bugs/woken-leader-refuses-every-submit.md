# After its clock stepped forward, a leader with an unfinished job refused every submit

**Found by** a tester of the core, a model.

**How it showed.** The clock of every node and command moved on by over 15 minutes, as when a laptop wakes. Each `sql` failed with "the client's clock is over 15 minutes ahead", until no job was left.

**Cause.** A leader [holds back a step forward](clock-at-start-is-kept-for-life.md) while jobs run, and judged the client's clock by that held time.

**Fix.** A reservation carries the time of the leader's machine, and the client is judged by the later of the two.

| Other way | Why not |
|---|---|
| Follow the step at once | A clock that is set right would fail running jobs on their deadlines and cost limits |
| Take the lag off the client's time | The lag wavers, so two copies of one try would no longer be equal |

**Test.** `AdmissionTest.aClientsClockIsJudgedByTheMachinesWhileTheLeaderHoldsBackAStep`.

**Cost.** One field of a log record. A failover while a step is held back still adds it to the age of running jobs.
