# Checking early merges, removals and retries from outside

## Problem

Early merges had a Spin model and a simulator, in which a meddler plans them. No test had let the real leader
plan one on real processes. `rm`, folder owners, retried keys and whole `put`s had not run under faults either.
The check was made by a model that wrote none of that code.

## What reading the rules found

The code follows the design's rules for merges, with one exception. A task that takes steps without moving
fails its job, and that also held for a merge's task. A scripted merger failed a healthy job after 960 s.

| Option | |
|---|---|
| Drop the merge | The leader would plan the same one again, and merges go first in the queue |
| End the lease with the task's whole budget | A task whose only checkpoints are hand-offs has no lease to end |
| Drop the merge and mark it as failed | Chosen. The leader plans no more until others have succeeded |

Merges still count towards a job's limits on cost, tasks and notes, which the guarantees now say.

## Making the leader merge

The leader merges only hundreds of segments or megabytes. A setting to lower that would have tested settings
that nobody runs. But it also merges as soon as a grant can list no more segments, so the chaos job gives each
a note of 6 KiB. Padding makes its merges shrink, and wide padding divides them into parts.

A split during a merge came once in each of three runs of about five minutes, because tasks were split before
the first merge began. Short tasks now write a segment a step, and the long one has a slow tail. The next run
had 12. One run before that failed for lack of a merge that ended its stage, which was the load's fault.

The engine's own merges run in `EarlyMergesTest`. It deletes a merge's inputs and requires no roll-back, which
shows that readers took the merge.

## What the runs found

Nothing in the merges, the removals, the owners or the retries. What broke was
[MinIO with several erasure sets](erasure-sets.md), and a client after a power cut.

Seven mutations take out a guard of merges, and the simulator reports each. I had expected a merge that
outlives its input to show as wrong output. The simulator sees it sooner, as work that the log should not have.

Of four of those that `chaos merges` was given, it reported three. It missed a merge that counts after its first
part, probably because it runs only a few merges in parts, and their parts end together.

## Fourteen machines, with TLS

Three schedulers, eight MinIO nodes in two erasure sets, two hosts, and one machine for the platform and the load.
The machines were virtual, so their times are a guide only.

| Run | Faults | Result |
|---|---|---|
| 280 s, 80 jobs | Each scheduler cut off in turn, wholly or in part. Power cuts of all three, of a host and of each set. A paused scheduler. Partitions of a host and of the store | Every promise kept. No task committed for 114 s |
| 125 s, 52 jobs | A host and a store node cut off, the sets cut off from each other, and a power cut of one set | Every promise kept. Commits paused for 8 s at most. One `put` took 125 s |
| 75 s, 16 jobs | Three power cuts of all the schedulers, with the client's fix | Every job succeeded, and no request took over 20 s. I lost the audit trails, so the checker did not run |

The 114 s were the clients' doing. A power cut closes no connection, and a waiting client left its call only when
another member led. Here the same member led again, so each client waited for two minutes and then failed, though
its job had succeeded. A waiting call now also asks its own member, and starts again if that refuses a connection.
A shorter timeout would have cut off long polls and large submits. I don't know whether the same member led again in
the third run, so `SchedulerApiTest` is the evidence for the fix.

The idle load met the first run's faults of the store, which is why the second run repeats them. The slow `put`
began just before a set lost power, and its files were right. It probably waited for [a dead node's lock](erasure-sets.md#a-dead-nodes-locks).

## The last check

At commit 32ef8f59, all eight scenarios passed with seed 11, and `storage` passed with seeds 11 and 12 on MinIO
with two erasure sets. The ten runs made 268,828 checks of 317 jobs, 151 finished merges and 119 removals.

Three of 100,000 simulator seeds failed there, all in the simulator's own last step. A request that was repeated
late had just reserved a path, and the last job had asked for a limit of one job, so it was rightly refused. With
that limit lifted and nothing else changed, all 100,000 passed, in 5,391 simulated hours with 91,402 merges.

### After the changes for a full store

A model that wrote none of the code checked commit 548272fa. It had gained [questions about late writes](slow-but-moving.md#a-full-minio-still-got-copies),
a remedy for hung writes, and splits and readers that go by a job's share. The check found one fault, and was repeated with its fix.
The runs shared 32 cores, at load averages of up to 260.

| Run | At 548272fa | With the fix |
|---|---|---|
| All nine scenarios, and `storage` on MinIO with two erasure sets, with seeds 3101 to 3110 | All passed, in 245,816 checks. 319 jobs succeeded and 114 merges finished | All passed, in 231,746 checks. 304 jobs succeeded and 117 merges finished |
| 100,000 simulator seeds | From 31,000,001: none failed, in 5,392 simulated hours | From 32,000,001: none failed, in 5,380 |
| SQL behind a proxy, on the bundled store | 116 queries were exact, with 884 large writes hit | 114 were exact, with 978 hit |
| The same on MinIO with two erasure sets | **MinIO's nodes crashed**, and I stopped the run | 46 were exact with the same seed, and 108 with another, with 1,133 hit |

The scenarios don't aim at large writes or run SQL, so I added a throwaway check. For 330 s, seven analysts ran eight queries over
1 GB on 16 workers, and each result was compared with DuckDB's. `chaos load` ran beside them, and its history passed `chaos check` in all
four finished runs. A proxy hit a quarter of the writes of over 128 KiB. It lost, delayed, slowed or cut off the request, or swallowed or delayed
the reply. It also hit the questions about them. Meanwhile 5% of invocations went wrong, and a store node, the leader or a host was killed about every 35 s.

No job failed or was rolled back in those four runs. The store had acknowledged each of the 1,180 writes that a HEAD showed as stored. When the proxy
falsely vouched for ten lost writes, the check failed as it should, and the 30 results were still exact. In a separate trial I hung up on 500 writes as soon
as MinIO showed them to a HEAD. Each was by then on all four disks, and stayed whole.

**The question about a late part crashed MinIO.** The client asked for the parts after the previous one. If there is none yet, the node that is
asked panics and exits. A `put` of 886 MB took down two nodes of eight before any fault was injected, and a third died under the load. One request repeats it, on one
drive or on four. The client now lists all the parts, and `LateWritesTest` fails if it sends a marker. The scenarios had passed with this fault.

**A dead node can hold up all publishing for about 100 s.** In the first MinIO run with the fix, a node was killed just as the leader intended a marker. No job was
published for 108 s, until the leader was killed too. The cause was probably [that node's lock](erasure-sets.md#a-dead-nodes-locks) on the marker, since the leader writes one
at a time and keeps trying its key. When I left such a lock on purpose, two jobs waited 100 and 85 s and then succeeded under the same leader. Nothing was changed.

My script also reported a crash in that run, wrongly. It had matched the word "panic" in errors that a restarting node recovered from. I corrected it before the run with the other seed.

| Changed test | Verdict |
|---|---|
| `MergeTest` allows five flushes and a first one at 40, where it had four and 50 | It is looser, but only by what the new rule implies: a factor of 0.7 puts the first flush at 41. A new case covers a full store |
| `RequestBudgetTest` has two other rows | It is as strict. The counts are still exact, and the rows reach the same two limits with tasks of 128 MB |
| `LateAnswersTest` and `WriteAdmissionTest` | They are as strict. No assertion's bound changed |
| `LateWritesTest` is new | It asked only about a first part, and only of a scripted server, so it missed the crash |

The check did not cover power cuts, partitions, TLS, Amazon S3, or more than 16 workers. The SQL runs had no hand-off and only one merge. They had 439 backups, but the
trails don't say which rule began one. So I can't say that the rules for a hung write or a full store ever fired on real processes.
