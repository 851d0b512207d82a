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

Nothing in the merges, the removals, the owners or the retries. All that broke was
[MinIO with several erasure sets](erasure-sets.md).

Seven mutations take out a guard of merges, and the simulator reports each. I had expected a merge that
outlives its input to show as wrong output. The simulator sees it sooner, as work that the log should not have.
