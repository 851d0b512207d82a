# How wide a scan should be

## Problem

A scan took every slot. Each file takes a request, so by arithmetic 40 TB in files of 5 MiB kept 3,000 workers
waiting on S3's rate for 23 minutes, for $139, where 370 would be as quick for $17. The aim was a job within
1.1 times its best time, for at most 1.15 times the cheapest width that is as quick.

## Options

| Option | |
|---|---|
| Plan the width from the files' sizes | It can't know how fast files parse, how much of Parquet is read, or what other jobs do |
| Let the leader measure each scan's reads | It pays for every slot to start and to yield again |
| **Both: the plan guesses, and the leader corrects it every 4 s** | Chosen |

## Results

Each row is one run of `bench full-size --shape tiny --workers 12 --faults 0% --seed 1`, with `--as-fleet` for
a share of the rate. Two or three ran at once on 12 cores kept for them. The best time is one read of each file at
that rate. The least bill is the time that links need for the bytes, and the bill includes idle workers.

| Files | Reads a second | Workers, mostly | Scan, against the best | Billed, against the least |
|---|---|---|---|---|
| CSV of 1 MB | 220 | 3 | 1.04 | 1.25 |
| The same on a cluster of only 3 slots | 220 | 3 | 1.02 | 1.19 |
| CSV of 2.5 MB | 220 | 7 | 1.04 | 1.12 |
| CSV of 16 MB | 22 | 3 to 5 | 1.11, a miss | 1.15 |
| Wide gzip of 1.3 MB | 110 | 2 or 3 | 1.14, a miss | Parsing bounds it |
| Wide Parquet of 5 MB, read whole | 110 | 7 | 1.06 | 1.13 |

With files of 1 MB, the job took 1.02 times as long as on 3 slots and billed 1.05 times as much. Planning and
publishing add about 3 s to each scan of a minute. No run has had S3's whole rate, or millions of files.

## A scan that widened itself

On cores with a load of 120, the scan of 1 MB files went from 3 workers to 8 while the store refused 4,073
reads. It billed 341 s, against 189 on 3 slots. The likely cause is that a new worker reads slowly while its code
is compiled, which lowers the mean and calls for more. A width now moves only as far as two periods in a row
agree, unless it is over twice the best. On quiet cores that took the scan from 61.9 s to 61.0 and its yields from
4 to 1, for the same bill. The run on busy cores was not repeated.

## What still goes wrong

Both misses are swings. Three workers could ask for 15% more than the rate, and the store refused 36 reads for every
100 that it served, because a refused read is sent again within milliseconds. The leader counts those too, so it
narrows too far, and widens again 8 s later.

Narrowing only halfway did not cure it. The 16 MB scan took 69.4 s instead of 68.8, and the gzip one 59.8 s
instead of 63.0 for a bill that was 23% higher. It was dropped. Workers have since come to
[report refused reads apart](finding-the-stores-rate.md). These runs were not repeated.

## Narrow columns: time against money

Where a few columns of Parquet need more requests than the rate gives, a scan
[reads through the gaps](reading-ahead.md#narrow-columns-on-many-workers). The figures there give this, by
arithmetic, for two columns of files of 371 MB in 33 row groups:

| Workers | Fetched | Files a second | Dollars for a million files |
|---|---|---|---|
| 35 | 9% | 82 | 41 |
| 1,000 | 76% | 278 | 126 |
| 3,000 | 92% | 682 | 149 |

So the best time and a narrow read can't both be had with small row groups. Mayfly takes the time, and a scan on
3,000 workers still fetches most of such files. Large row groups remove the conflict: at the share of 256
workers, three columns of [files of one 121 MB group](wide-logs.md) took four requests and an eighth of each file.
