# Finding the store's request rate

## Problem

The leader [held scans](scan-width.md) to 5,500 reads a second unless an operator said otherwise. A bucket that has been busy serves
several times that, and nobody knows its figure. The goal was a million files, listing included, within 1.1 times the store's
limit, at two limits that the cluster was not told.

## Options

| Option | |
|---|---|
| Give a scan every slot, and let the store refuse | It is as quick, but waiting workers are billed |
| Set the rate to what was served whenever reads are refused | By arithmetic, a store that refuses 30% at random would narrow a scan to one worker. Not built |
| **Raise the rate while it is used up, and fall back to what was served, but not below the assumed rate** | Chosen |

Workers now report throttled reads apart from the others. The rate doubles until the limit is first met, and then rises by a tenth, and by more after each success.
A rate that the operator sets stays a limit, since it may protect a shared store.

## What went wrong on the way

- A simulated store that refused nothing and only slowed down drew every worker: 58,560 worker-seconds where 15,270 would do. The leader noticed that
  more workers gained nothing, but raised the rate again before the scan had narrowed. It now rests until then, and stays under twice the least.
- A throttled worker's need is taken from when it last was not throttled, since refused reads overstate it. But that may be when it was cold.
  The first real run kept 16 workers where 10 would do, and had 543,000 reads refused. That figure now expires after 16 s.
- In that run, second copies of late reads took 3.9% of the store's rate. Throttled reads now spend their ration.

## Results

These are all the runs of `verify/benchmarks/files/many_files.py 1000000 --reads LIMIT --workers N`, at 30 ms a request. Other work kept the
machine's 32 cores at a load of 40 to 95. Each time is from the command's start to its answer, and each answer was right.

| Limit | Workers, cores | Until the scan | Whole time | Against the limit | |
|---|---|---|---|---|---|
| 8,000 | 16, 12 | 12.1 s | 145.8 s | 1.166 | Before the last two fixes above |
| 8,000 | 16, 12 | 14.1 s | 158.0 s | 1.264 | Another cluster ran on four of those cores, and the first 20 s read little |
| 8,000 | 16, 12 | 10.8 s | 139.6 s | 1.117, a miss | The scan's job took 128 s, or 1.03. It settled on 9 workers |
| 6,500 | 16, 12 | 12.9 s | 171.8 s | 1.117, a miss | |
| 3,000 | 6, 4 | 13.7 s | 362.6 s | 1.088 | |

Held to 5,500, the scan at 8,000 would take 1.45 by arithmetic. What stops the goal is the 11 to 13 s before the first read, since a tenth of the time at 8,000 is 12.5 s.
One start of 9.1 s was traced: 1.0 s for the command and its own listing, 0.9 s to divide the keys, 5.3 s for the listing job on cold workers, 1.0 s to read its
result and submit, and 0.9 s until 2,000 files were read. To scan while listing would hide most of that, but then a job would be
[admitted before its inputs are known](listing-millions-of-files.md#where-to-list).

## What still goes wrong

On a store that serves fewer than 5,500 reads, a scan is as quick as it can be, but keeps enough workers to ask for 5,500.
One rate stands for all buckets, and is forgotten when no scan runs. Exchanges and Parquet's read-ahead still go by the assumed rate.
