# Keeping a large shuffle's notes out of the log

## The problem

With simulated workers, a shuffle failed at 191,050 segments, or 25.6 TB. Each segment had a note of 1,424 bytes in the log, and a job may
have 256 MiB of those. The aim was 400 TB, which is three million segments, in a leader's default heap of 2 GB.

## Options

Only the last was built. The other figures are worked out from the sizes of objects.

| Option | At 400 TB |
|---|---|
| Put each note at the end of its segment | The references alone take about 560 MB, and a reader makes three million requests for notes |
| Also pack the references in the leader | About 90 MB, but merges, lists and sweeps would each unpack all three million |
| **Commit one entry for all of a checkpoint's segments** | 300,000 entries, which merges, lists and roll-backs treat as segments |

A bundle keeps its segments' names in one string, since the janitor must tell them from dead objects and a roll-back must find their writer.

## When to bundle

The first idea was a rule in the worker, such as four segments in one checkpoint. But checkpoints can come every ten seconds with one or two segments,
and then nothing would be bundled. A flag in the grant comes too late, since a first wave of 10,000 workers holds its grants for ten minutes. So the leader
tells every holder once the job's notes reach 64 MiB. The nightly job at 40 TB has about 37 MiB, so it and all smaller jobs write and read as before.

A writer declares which segments may be bundled. It was a wrong guess that the grant's `intermediate` would do: a stage that writes a table's files counts as
intermediate while its commit stage has yet to be planned, and the catalog must know those files one by one.

## The sweep

Notes were not the only part that grew. The janitor listed a job's whole folder and built a set of every named key, which would be over 1 GB. It now
takes 100,000 keys at a time, and opens only the bundles in their folders. MinIO gives only whole listings, so there the listing is still held whole.

## Results

`mayfly bench scheduler --parts shuffle` commits 400 TB from 1,000 simulated workers, opens a reading stage, kills the leader and finishes the job.
These are single runs on four shared cores.

| Segments in a bundle | The leader's live heap |
|---|---|
| 10 | 315 MiB |
| 3 | 486 MiB |

A run with 13 in a bundle had a snapshot of 124 MB. The benchmark stores no segments, so it does not time a sweep of that size.

## What is left

The task that plans an exchange's readers holds every note, which [fills a worker of 2 GB](bugs/l76-planning-task-holds-every-read.md) long before 400 TB.
Sampling the notes, and naming bundles in payloads, would lift it.
