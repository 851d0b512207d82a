# The last steps of a wide job

## Problem

[On a fleet](where-the-time-goes/beside-the-last-release.md), the scan's 90% came 9.3, 7.0 and 14.8 s before the result, against goals of 7, 7 and 12. Its timelines divide that as follows.

| Seconds | The week | The next night | 10,000 |
|---|---|---|---|
| To the scan's last task | 1.6 | 1.5 | 4.7 |
| To the last early merge | 2.9 | 0.3 | 2.1 |
| The leader stores a list, and a task plans | 0.16, 0.51 | 0.10, 0.57 | 0.25, 0.54, and again after a level of 4.0 |
| The result is written | 1.6 | 2.2 | 1.2 |
| The leader stores a list, and a task commits | 0.13, 0.44 | 0.06, 0.64 | None |
| **The check of the files** | **1.90** | **1.39** | 1.48, with the manifest |
| The round that serves the commit | 0.21 | 0.21 | |

The client heard of the end at once. So the publish was nearly all its check, which should take two trips.

## The check

The leader asked for each file's checksum on disk, which only the bundled store can give. The rig's shards are bundled stores, so they answered, although the cluster was told that its store is S3.
That made about 500 requests in the week, on 128 new TLS connections, and the leader waited for the slowest. Three in 1,000 of the rig's requests take up to a second longer.

- **S3 is no longer asked.** It ignores the question, so no check is lost. **Most of this gain is the rig's:** a real S3 would have had one such request for many files, and one for each of up to 64 large ones. The bundled store and MinIO are checked as before.
- **Files with few neighbours are asked for while the others are listed,** where they used to follow.
- **A scheduler sends a late read or listing again,** as workers do. It never does so with a write, since a marker counts only if it was sent once, or on MinIO, whose listings count only if their node was checked.
- **The leader looks for a wide output once nine tenths of its tasks have finished,** and ignores the answer. The real check then finds its connections open. On the rig that also opens the front's connections to all 32 shards.

No step of the protocol changed, so the Spin models did not either.

A throwaway program timed the leader's own chores, in a commit's order, from the last task to the round's listing. It had no log and no workers. It and a front shared four cores of a quiet machine, and both were new for each run.
They spoke TLS to one bundled store under 32 addresses. Each cell is the median and range of nine runs, in three turns that alternated with the old code's. **No fleet has run this yet.**

| Each adds to the last | 517 files, as in the week, ms | 133 files, as on the next night |
|---|---|---|
| Before | 2,835; 2,220 to 3,902 | 1,331; 1,100 to 2,246 |
| The first two changes | 959; 860 to 1,090 | 455; 392 to 578 |
| Late reads are sent again | 901; 817 to 1,224 | 419; 376 to 572 |
| A look 450 ms earlier | **542**; 433 to 812 | **341**; 257 to 432 |

The fleet's own figures were 2.1 and 1.6 s, so the first row is only roughly like it. The gain from sending reads again is within the noise. It stays for the one request in 300 that is very late, which nine runs can't show.

## Lists, plans and the committer

| Change | Its own gain |
|---|---|
| A stage of one task gets up to 768 KiB of lists in its grant, in place of 32 KiB for each | The leader's write, which took 0.06 to 0.16 s before each of the two tasks on 3,000 workers, and that task's read. **Counted, not timed.** The lists of 10,000 workers were longer, and are still stored |
| A plan of up to 1 MiB stays in the log, in place of 128 KiB | The planner's write, which took 0.08 and 0.21 s, and one read for each of its later tasks. **Counted, not timed.** The leader holds that much more until the job ends |
| If the commit has not begun 3 s after its rehearsal, the worker rehearses 1,500 files | See below |

In one JVM with a worker's options on one busy core, an append of 256 files took this much processor time, in three runs each. That is the library's part of a commit, and no real task was timed.

| Files in a second rehearsal | Its cost, ms | The commit, ms |
|---|---|---|
| None | | 160, 190, 190 |
| 1 | 40 to 50 | 210, 180, 160 |
| 300 | 160 to 170 | 110, 100, 110 |
| 1,000 | 260 to 290 | 80, 70, 100 |
| 3,000 | 400 to 510 | 60, 80, 50 |

## What was tried on the merges

The week's last merges began 1.6 s after its scan's end because they were its third round. The first wrote about 1 GB, which the readers can't take at once, and each round takes about 1.1 s for the slowest of its 16 parts.

These are mean seconds in [the model](a-model-of-the-full-size.md), over the same 8 seeds of `night` and of a `week` of 11 TB. **Nothing gained in both, so no constant was changed.**

| | `night` | `week` |
|---|---|---|
| As it is, with merges of 205 ns a row | 44.6 | 71.4 |
| Readers get the whole request rate | 44.6 | 71.4 |
| That, and a merge's start priced at 1 s | 44.7 | 71.7 |
| That rate, and readers taken to be nearly twice as quick | 44.5 | 71.4 |
| Merges down to 0.3 s | 44.5 | 71.3 |
| Pieces of a scan down to 1 s | 44.4 | 71.5 |
| Flushes 4.5 s apart | 44.9 | 71.3 |
| 2.5 s left for the next merge | 44.8 | 71.5 |
| A merge must shrink its input 2.5 times, in place of 4 | 44.9 | 71.6 |
| A core taken to merge 3.5 million rows a second, in place of 6 | 44.3 | 70.9 |
| **As it is, with the fleet's 140 ns a row** | **43.9** | **70.1** |
| 4.2 million rows, and 3 million | 43.6, 43.7 | 70.3, 70.5 |
| 6 s left for the next merge | 43.7 | 70.7 |
| A merge must shrink its input 6 times | 44.6 | 70.3 |
| Lost workers are given up sooner | 43.9 | 70.0 |

The last of them left `wide` at 87.7 s too, over 4 seeds, and ended five times as many healthy leases.

## The task that lost 12 s

The leader was full. From 62 to 76 s of the run on 10,000 workers, a short task waited 4 to 7 s for the log at the median. On the fleet before, whose schedulers had the optimising compiler, it had waited 0.2 to 0.6 s.
So this task was given up at 71.7 s, split at 74.2 and granted at 74.8. Its lost work was shared among nine tasks, of which eight had ended by 80.3 s, before the scan's other last tasks.
The ninth lost its worker too, and ended the scan 2.0 s after those. Schedulers have [that compiler again](a-cold-leader.md), and no policy was changed. In the model's profile the core itself takes 9 s of processor time for the whole run, with no one hot spot.

## Wrong guesses

- **That the task which plans or commits waited 110 ms for something.** Its time is what 0.58 of a core gives for its computing, so that is most likely the limit on a worker of 1 GB. The result's tasks are bound by it too.
- **That the leader overrates a core's merging.** That setting gained only while the model's merges were slower than the fleet's.

## What stands in the way

- **Cold code on part of a core.** Planning computes for about 0.3 s, and each task of the result for 0.56 to 0.89 s, much of it whatever its size. A rehearsal on idle workers might save half a second in all, and needs a new message.
- **A small `INSERT` gained nothing.** On a very busy machine, the medians of 30 were 76 ms to write its file, 110 for its metadata, 154 for the check and 116 for the round, and 115 for all else.
  Those are six trips in turn, of which the last five each wait for the slowest of several requests. One fewer needs a change of the protocol, or one task for both data and metadata.
