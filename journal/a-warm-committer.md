# A warm committer

## The problem

The main job's commit task took 1.4 to 3.6 s on fleets, since its worker had never loaded Iceberg's library. On a warm worker, the task still read the head, its list of manifests and perhaps
those manifests, one after the other. A table takes one commit at a time, so those trips also set the rate of `UPDATE`s.

## Loading the library

| Option | Gain by itself | Verdict |
|---|---|---|
| Every worker loads it | | 3,000 CPU-seconds for one commit |
| An idle worker loads it near the end | | A small fleet has none, and would load it beside the last stage, which is short of cores |
| **One or two workers rehearse a commit beside an early task** | A job's commit stage on a new worker took 0.1 s, in one run on a busy machine | Chosen. A scan leaves a third of the core free |
| **The start-up cache is trained with that rehearsal** | The rehearsal took 482 to 530 ms in place of 659 to 798, in four alternate runs | Chosen too |

[Training it was rejected untried](committing-with-icebergs-library.md), because every worker loads all that the cache holds. That is true only of the JVM's own loaders, and the library has another.
The cache grew from 43 to 57 MB. An empty start took 141 ms of processor time with it and 143 without, in medians of 21 alternate runs.

The first version chose two workers for a job. But a job can use two sizes of worker, and its commit only one of them. So it chooses two of each size. A backup of the commit stage had also gone to a cold worker on purpose,
and now prefers a warm one on another host.

## Reading the metadata

A cache of metadata had been kept out of workers, since a commit must notice that a file which it builds on is lost. That needs the read, but not the wait for it.
The stage goes on with the bytes that its worker remembers, while storage is asked for each file beside the new files' writes. If one is missing, the stage runs again without them, and fails as it always did.
So that the worker does remember them, a busy table's commits stay with it. A group's metadata is written 48 files at a time, in place of 8.

**One task for a small write was not built.** Its gain was to be that data and metadata are written in one trip. The two tasks now take one trip each, so it would save one trip in six.
But it would have to hold the table's turn while it computes, and could join no group.

**Nor were a group's snapshots written by hand.** On busy cores a group of 40 clients' inserts computed for 125 to 270 ms, in a turn of about 0.8 s.

## The trips of an output

An output still takes seven trips: a marker, its check, a listing, the receipt, the manifest, a marker and a listing. An earlier marker, a receipt beside its manifest, and a manifest beside its marker are
each like a flag that breaks `disks.pml` or `receipts.pml`. Checking twice, as a commit does, would save one trip at most, and was not built. The check of a few large files no longer reads one of them before the rest, which saves two trips on MinIO. That was not timed.

## Measured

These are from [the same alternate runs](small-data-in-the-log.md#measured) as the small queries. The first run of the old build was cut off before its `UPDATE`s.

| On 32 quiet cores | Before | Now | Goal |
|---|---|---|---|
| A lone `INSERT`'s median, of four to six, s | 0.50, 0.48, 0.52 | **0.59, 0.65, 0.58** | 0.4 |
| The slowest of those, s | 0.65, 0.57, 0.67 | 1.62, 1.43, 0.64 | |
| `INSERT`s a second into 100 tables | 37, 35, 43 | **34, 35, 32** | 100 |
| The same into one table | 20, 32, 26 | 20, 22, 33 | 50 |
| `UPDATE`s a second, from four clients | 1.5, 1.3 | 2.1, 2.0, 2.2 | 3 |

**So `UPDATE`s gained, and `INSERT`s lost, which I did not expect and have not explained.** On five busy cores with four workers, a lone `INSERT` had gone from 0.72, 0.75 and 0.61 s to 0.58, 0.61 and 0.56.
One suspect is that a write now uses two workers, of which one reads the head for nothing, so that more workers run cold code. Another is the rest of what changed between the two commits. Neither was tried apart.

**Longer loads then showed no such loss.** a94d8e7d and 96c9656eb ran in turn, three times each, with `--workers 24 --seconds 6 insert insert spread:100 spread:100 insert`. So the medians above, of four to six statements on cold processes, were probably noise.

| | Before | Now |
|---|---|---|
| A lone `INSERT`'s median on a new cluster, s | 0.69, 0.67, 0.78 | 0.64, 0.64, 0.58 |
| The same after the other loads | 0.51, 0.56, 0.62 | 0.47, 0.48, 0.50 |
| `INSERT`s a second into 100 tables, the second time | 42, 33, 36 | 37, 38, 37 |

## What stands in the way

- **A commit's four trips each wait for the slowest of several requests,** and the leader repeats none that is late. Three requests in 1,000 take a second, and each such one holds up the whole table or round. Workers do repeat theirs.
- **A table's turn lasts until the seal.** The next stage could build on a head that is only staged.
