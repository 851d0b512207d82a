# Measuring 0.5.0 on a quiet machine

**The problem.** Nearly every figure of 0.5.0's work came from four cores of a machine that ran other work, on small inputs. [The manual](../docs/performance.md) now has runs on 32 quiet cores
at the goals' own sizes. This entry keeps what it leaves out. TPC-H ran at `d3e44640`, and the rest at `50a41673` unless a section says otherwise.

## Where the busy machine misled

| Figure | Four busy cores | The quiet machine | So |
|---|---|---|---|
| A small job's p95 in the burst of 4,000 | 22 to 26 s | 0.86 s | The miss was the machine's. The burst needs 160 CPU-seconds |
| That burst through two lost schedulers, against its ideal | 2.52 | 1.14 | The same |
| Second attempts among 10,000 simulated workers | About 7,000 | 0 | The same |
| The large join and the even join, against their ideal | 1.40 and 1.57, on 8 workers | 1.26 and 1.47, on 12 | Still missed |
| TPC-H's jobs against Trino | 0.55, at scale 3 | 0.57 to 0.64, at scale 10 | The small run flattered us |
| `ORDER BY` against a copy | 2.7 | 3.3 | The same |
| A short job over its ideal, nightly and tiny | 4.5 and 3.6 s, for 1.25 GB on four workers with no faults | 6.4 to 7.9 and 4.0 to 4.6 s, for 10 GB on 32 with faults | The same. Run in turn with 0.4.0 on 32 cold workers, there is **no gain** |

The last row is the lesson. [The work on short jobs](requests-in-turn.md) removed round trips that can be counted, but no gain shows in the whole. A likely cause, which was not checked,
is that 0.5.0's platform holds a worker to Lambda's share of a core, and 0.4.0's did not. That would take back most from a cold worker, which is compiling.

## The main job on the slow store

At `24bdea0b` it took 198.3, 194.2 and 193.9 s, in turn with 0.4.0's 213.3, 203.2 and 203.7. Each worker moved 92 MB to and from the store, where 0.4.0's moved 109 to 112.
So this model of the fleet's store meets the goal of 196 s in two runs of three, and [the fleet itself](two-nights-of-forty-terabytes.md) took 204 s. The model is still about 10 s too kind.

## The storm and the 3 GB join

Both ran at `cf9b55a6`. The storm is 9 to 15% slower than on 0.3.0, and its floor with no scheduler is 8 to 12% slower, so most of the loss is in a worker's start. A review had found 0.4.0 40 to 64% slower,
but with 128 workers. No healthy lease ended, and each task had one grant. The storm took 1.09 to 1.18 times its floor. Against the bare floor it took 1.44 to 1.52 times, and 0.3.0 took 1.42 to 1.51, so both miss that goal of 1.25.

The join is quicker than the baseline on warm workers, and slower from no workers in two pairs of three. An earlier comparison at `d3e44640` was cut short after two runs of this version, and says the same:
1.12 and 1.11 s against 1.30, 1.30 and 1.41 when warm, and 4.2 and 4.0 s against 3.8, 2.9 and 3.5 when cold.

## Jobs with their own code

`bench sql-night --burst-only --own-code` shows no gain over 0.4.0 at `cf9b55a6`. In a first comparison it took 1.86 and 2.15 times its ideal, against 2.11 and 1.70, and one run of each version exited with 1.
Their messages were not kept. Of 56 small runs, 21 then failed because the benchmark ends its night by cancelling every job, and did not expect a refusal for one that is sealed or only reserved.
It now lets those finish and checks their answers, and 20 of 20 small runs passed. That the two large runs failed for this reason is inferred. The manual has a second comparison, in which all six passed. A run of 40 jobs on 0.6.0 passed too.

## TPC-H

These are the seconds of the first run, on scale 10 and 12 cores. Mayfly's and Trino's are medians of two passes after one to warm up, and the others are of one.

| Query | DuckDB | `mayfly sql` | Its job | Trino | Spark |
|---|---|---|---|---|---|
| 1 | 0.45 | 1.51 | 0.68 | 0.92 | 9.92 |
| 2 | 0.14 | 2.02 | 0.78 | 0.55 | 2.63 |
| 3 | 0.33 | 1.91 | 0.96 | 0.91 | 3.44 |
| 4 | 0.26 | 1.69 | 0.74 | 0.92 | 2.82 |
| 5 | 0.39 | 2.31 | 1.29 | 1.20 | 6.75 |
| 6 | 0.15 | 1.17 | 0.36 | 0.54 | 1.00 |
| 7 | 0.38 | 2.15 | 1.03 | 1.15 | 6.48 |
| 8 | 0.47 | 2.13 | 1.11 | 1.51 | 2.77 |
| 9 | 0.97 | 2.95 | 1.93 | 2.09 | 6.08 |
| 10 | 0.37 | 2.11 | 1.14 | 1.50 | 5.31 |
| 11 | 0.07 | 1.40 | 0.39 | 0.38 | 1.66 |
| 12 | 0.27 | 1.46 | 0.62 | 0.81 | 2.26 |
| 13 | 0.64 | 1.59 | 0.76 | 1.50 | 5.10 |
| 14 | 0.24 | 1.38 | 0.55 | 0.81 | 2.35 |
| 15 | 0.19 | 1.48 | 0.59 | 1.10 | 2.73 |
| 16 | 0.13 | 1.47 | 0.55 | 0.78 | 2.33 |
| 17 | 0.31 | 1.70 | 0.82 | 3.32 | 7.54 |
| 18 | 0.64 | 2.43 | 1.44 | 3.20 | 9.59 |
| 19 | 0.29 | 1.46 | 0.59 | 1.02 | 2.37 |
| 20 | 0.29 | 1.72 | 0.85 | 1.34 | 1.88 |
| 21 | 1.26 | 3.28 | 2.28 | 4.81 | 8.22 |
| 22 | 0.14 | 1.29 | 0.43 | 0.51 | 1.92 |

Three queries, 17, 18 and 21, are 6.8 s of the 11 s by which the jobs lead Trino. Trino is quicker on 2, 3, 5 and 11. The command adds about 0.9 s to each query, which is as much as the job itself.
The gateway starts no JVM for a query, and would be the fair way to compare, but TPC-H was not timed through it.

The goals for cold workers and for S3's latency are far off. From no workers the jobs were billed 746 worker-seconds, against 213 on warm ones. With `--profile aws` they made 25,302 reads
and 913 writes, which were 37% of a bill of $0.040. 0.4.0's figures of 41 s and 117 s come from a machine on which Trino took 24 s and not 31, so they can't be set beside these.

## Shapes

These are medians of three rounds after one to warm up, on 50 million rows and 12 cores. The shapes that were held back from tuning were not run here: a first try of all 24 shapes, with two
rounds to warm up, passed its time limit and left no figures.

| Shape | DuckDB, s | Mayfly, s | Ratio |
|---|---|---|---|
| point-lookup | 0.10 | 0.32 | 3.4 |
| distinct-by-region | 2.32 | 7.89 | 3.4 |
| group-small | 0.16 | 0.52 | 3.2 |
| sort-all | 6.25 | 15.33 | 2.5 |
| group-user-phrase | 0.88 | 2.15 | 2.4 |
| group-url | 1.25 | 2.90 | 2.3 |
| percentiles | 0.37 | 0.80 | 2.2 |
| top-n | 0.52 | 1.05 | 2.0 |
| like | 0.31 | 0.64 | 2.0 |
| dedupe | 6.33 | 12.46 | 2.0 |
| regexp | 1.24 | 2.08 | 1.7 |
| sessions | 1.94 | 2.71 | 1.4 |
| json-to-parquet | 0.78 | 0.69 | 0.9 |
| csv-to-parquet | 1.29 | 1.05 | 0.8 |
| distinct-users | 0.45 | 0.33 | 0.7 |
| A plain copy, which is not in the mean | 6.60 | 4.60 | 0.7 |
