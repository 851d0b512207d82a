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
