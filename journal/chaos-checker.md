# Checking the promises from outside

## Problem

The simulator runs the core, but not Ratis, Netty, the S3 client, the task runner or the operators.
The system tests run those, one fault and one job at a time. Nothing ran all of it under concurrent
load and then asked whether every answer that clients got could be true together.

## What was claimed

The list was made before the checker, from the five promises, the eleven safety rules and the docs.

| Claim | Seen from outside as |
|---|---|
| The log record is the commit; one live lease; tokens never repeat (rules 1, 2) | Grants, commits and ends in the audit trails; a manifest's files |
| A duplicate invocation is one more worker (3) | The same, with duplicates injected |
| A checkpoint follows the head; ranges only shrink (4, 5) | Predecessors, positions and cuts; an order-sensitive hash |
| Nothing is acknowledged early; repeats agree; status is linearizable (6) | Each answer against the log, and against earlier answers in real time |
| Seal, manifest, success; one job for a path (7) | Listings and reads during the run; cancels near the seal |
| Objects are checked when read; losses roll back, and nothing else does (8, 9) | Damaged objects; each roll-back against the list of them |
| Only dead objects are deleted, and all of them in the end (10) | No unexplained roll-back; folders after the last sweep |
| The vote floor (11) | The trails of all members, merged by index |

Left to the system tests: pinned inputs, the expiry of keys and reservations, overload, pruning,
access, and failure budgets.

## Choices

**A model of the log, and not only outputs.** Outputs alone say that something is wrong, not which
promise. With the vote floor taken out, the first thing reported was the log index with two
histories. The model follows what the log decided even when that is wrong, to limit the echoes.

**No general linearizability search.** A job's state and its count of grants only rise, so each
answer need only be compared with the furthest one that ended before it was sent. That is a sort.

**A scripted worker.** A healthy worker has one unanswered commit, so it never meets the predecessor
or range checks, and taking them out would go unseen. The scripted one claims a task that it never
ran, so an accepted claim also loses rows. Its first version never reached the log: it gave its task
back with no time left, and the leader dismissed it before reading the late commit.

**Jobs for faults to aim at.** Waiting for a long job with stored state to come along took the
storage scenario 132 s. A fault now orders its own job. The first aim at checkpoints still missed
often, and once three times in a row on two cores, which failed the run for want of a roll-back. In
the miss that was traced, the object belonged to an attempt that had run out of time during a pause
of the store, so nothing named it. The fault now strikes after each committed checkpoint until one
is read.

## What it found

No run gave a wrong or partial result, or lost a job. One failed a healthy job (below). All four mutations were reported, each by its promise:

| Taken out | First report | Also |
|---|---|---|
| The lease check | A commit counted under an ended lease | Exact output, safe resume, durable jobs |
| The predecessor check | A checkpoint that did not follow the head | Exact output |
| The vote floor | Two records at one index | The other four promises |
| Splits' segments | 2,844 rows of 8,556 | |

**A paused leader cost more than 3 s.** The first measure, the time to the next commit, met the goal
in the first runs, and that was misleading: it times the luckiest worker. A second measure waits for the
last. A worker gave a heartbeat two periods, after up to one period's wait to send it, and then
dialled the paused leader again, which accepts the connection and holds the others up for 250 ms.

| Leader paused, 12 workers, 32 cores at a load average of 100 to 250 | Last worker back | Over 3 s |
|---|---|---|
| Two periods, the old leader first | 2.75 to 3.54 s | 11 of 12 |
| **One and a half, the others first** | 2.30 to 2.53 s, and once 3.47 s | 1 of 7 |

In the slow case the first commit also took 3.43 s, which points at the election and not the
workers; it was not traced. One period was not tried. It would make every worker redial after a 1 s
pause of the leader, which often causes no election.

**Stalled storage was blamed on the task.** In `everything` on four MinIO processes, three tasks of
one job each stood still for three 15 s lifetimes, while readers of other objects had answers at
once. The job failed as one that cannot fit into a lifetime, which has three tries; a failure of
storage has twenty. Why those tasks stood still was not found, and three more runs did not show it
again. A lock left by the killed node is a guess. The misplaced blame was easy to reproduce, by
pausing the bundled store for 38 s under an 8 s lifetime:

| A worker that runs out of time blames storage | Jobs failed | Endings put down to storage |
|---|---|---|
| Never | 3 of 13 | 0 of 13 |
| If it has waited a second with nothing moving | 1 of 11 | 11 of 19 |
| **If one read or small write has been open for 250 ms** | 0 of 20, in two runs | 51 of 51 |

The first fix missed writes that begin at the hand-off, as little as 0.7 s before the end. Large
writes are left out, so that state that has outgrown a slow link still fails in three tries. The
failure now names the key, which should identify the object if the MinIO case comes back.

**A wrong check.** On two busy cores `failover` reported two restarted tasks. Both leases were
granted just as all three members were being killed, and the hosts' logs show that neither attempt
began. The restart took 17 s, and a worker without a lease gives up after 15. No work was repeated,
and waiting longer would bill idle workers through every outage. The check now excuses a lease only if
the hosts' logs show that no worker began it. That was later [narrowed](promise-check.md#changed-tests).

**Waiting for the wrong jobs.** `zombies` goes on until it has seen its rare events, and still failed 2
of 6 runs on two cores for want of a last sweep. It looked for the events in the whole log, while the
checker counts only the analysts' jobs. The appenders' jobs are short, so they were swept first and
ended the wait. Zombies, splits, resumes and promoted backups had the same gap. The wait now asks the
checker itself, so the two cannot disagree.
