# The manual's earlier figures

The manual gave these until 0.7.0, which did not time them again. They were measured on 0.5.0 without TLS, unless they name 0.7.0, and each is from one run unless its table says otherwise.
The quiet machine had 32 vCPUs and ran nothing else. The busy one was four cores of a machine that ran other work, and the figures of tables are from that.

## On the quiet machine

| Options of `bench full-size` | Ideal, s | Seconds | Goal | Dollars |
|---|---|---|---|---|
| `--workers 32`, which reads 448 GB | 179.3 | 193.2 | 1.04 times the ideal, missed at 1.08 | 0.215 |
| The same with `--worker-sizes 1GB,2GB` | 179.3 | 197.1 | 1.05 times the time on 2 GB, met at 1.02 | 0.115 |
| `--size 10GB`, three seeds | 4.0 | 10.4, 11.3 and 11.9 | 3 s over the ideal, missed | 0.01 |
| The same with `--shape tiny` | 4.0 | 8.0, 8.4 and 8.6 | 3 s over the ideal, missed | 0.008 |
| `--shape large-join --workers 12 --size 42GB --store-rate 10MB` | 50.1 | 63.3 | 1.15 times the ideal, missed at 1.26 | 0.028 |
| The same with `--shape even-join` | 50.1 | 73.6 | 1.15 times the ideal, missed at 1.47 | 0.033 |

The last two join every click with a table that is too large to broadcast, and their ideal adds the bytes that such a join must move. The keys of `even-join` have no skew.

A few workers have the bundled store to themselves, which hides what the exchange costs a large fleet. `--store-rate 0.9MB` gives each worker the share that it has at 40 TB,
and `--shared-rate` makes reads and writes share it. Likewise, `--as-fleet N` gives each worker the share of S3's request rate that it would have among N.
`--rate-share 0.01` scales each bucket's rates of reads and writes, and `--scratch-buckets N` adds so many.

## Millions of files

`verify/benchmarks/files/many_files.py` has a store that makes up tiny files and takes 30 ms for a request. These runs had 12 cores of the busy machine, or 4 at the lowest limit.
The command had a heap of 256 MB, and the cluster was not told the limits.

| Arguments | Result | Goal |
|---|---|---|
| `8000000 --start-only --workers 12` | The scan is under way in 22.1 s | 30 s |
| The same with `--style flat` | 27.6 s | 30 s |
| `1000000 --reads 3000 --workers 6` | 1.09 times the limit's time, listing included | 1.1 |
| `1000000 --reads 6500 --workers 16`, and `--reads 8000` | 1.12 for each | 1.1, missed |
| `8000000 --load 1000 --workers 4 --heap 1g`, on 0.7.0 and four very busy cores | `COPY INTO` of the new files commits 5.7 s after a listing of 43.1 s | 5 s, missed |

## Shapes of clickstream query

```sh
taskset -c 0-11 python verify/benchmarks/shapes/shapes.py /tmp/shapes --warmups 1
```

This needs Python's `duckdb`. It runs each shape on 50 million skewed rows, on both engines in turn, and times Mayfly's jobs on warm workers. On the quiet machine, with medians of three rounds,
the 15 shapes that were used for tuning took 1.86 times DuckDB's time in the geometric mean, and 3.4 times at worst. The goals were 2 and 4.
An `ORDER BY` of everything took 3.3 times a plain copy, which misses its goal of 2.5.

## Through the gateway

The client and a cluster of four workers shared the busy machine, as did the client and Trino 434. A small query is a filtered aggregate on 100,000 rows.
The processes were warm. [The journal](the-gateways-figures.md) has the cold figures, and where the time goes.

```sh
java -cp trino-jdbc-484.jar verify/benchmarks/jdbc/JdbcTimes.java JDBC_URL create small small small fetch fetch rate rate
```

| | Mayfly | Trino | Goal |
|---|---|---|---|
| A small query's median | 87 ms, and 114 in another run | 94 ms | 150 ms, and ahead of Trino |
| The same with `--profile aws`, in [three runs on a quiet machine](small-data-in-the-log.md#measured) | 93, 87 and 99 ms | | 200 ms |
| Its p95 at 20 a second | 0.6 s | 0.2 s | |
| The same [while the nightly job holds every slot](a-fair-queue.md#small-queries-beside-the-nightly-job), in successive runs of 20 s from a cold start | 29.7, 1.03 and 0.46 s | | 1 s, met only once warm |
| Fetching 10 million rows | 7.4 s | 10.2 s | Trino's |

## Tables

| | Seconds | Goal |
|---|---|---|
| A small `INSERT` by the command | 0.91, and 0.95 after 10,000 commits | 1.5 |
| One day of a table with a million files, until its scan starts | 1.8 by the command. Through the gateway, 4.9 the first time and then 0.2 to 0.4 | 2, missed the first time |
| What a partitioned table adds to the nightly query, on 8 million rows | 0.2 to 0.8 | 3 |
| What 10,000 tables add to a statement | At most 0.13 | Nothing |

## Bursts and faults

These ran on the quiet machine with `--seed 1`. In `bench burst`, 2,000 analysts submit 4,000 jobs within 10 s to 3,000 slots. A small job has one task of 0.2 s, and its analyst has no other job.
The schedulers and the store are real, and **the workers are simulated** unless `--real` is given.

| Options of `bench burst` | A small job's p95, goal 2 s | Against the ideal | Its goal |
|---|---|---|---|
| None | 0.86 s | 1.10 | 1.15 |
| `--schedulers 5 --lose 2` | 4.3 s, missed | 1.14 | 1.3 |
| `--real --jobs 60 --slots 32 --schedulers 5 --lose 2 --storage-outage 3s` | 1.1 s | 1.13 | 1.3 |

`bench faults` has faults in 40% of its attempts, a slow store that stops for 3 s, the leader's death and cold starts of up to 4 s. Its tasks read little, and sleep for as long as real ones would work.
It took 1.23 times its ideal, against a goal of 1.3. Its bill was 1.55 times its work, which misses the goal of 1.5.

## Against earlier versions

Each pair ran alternately on the quiet machine, with seeds 1 to 3. The cells have each run's seconds. The baseline is commit `fca5422`, the first that ran the main job.

| Run | Against | Then | Now |
|---|---|---|---|
| The main job on the slow store, whose goal is 196 s | 0.4.0 | 213.3, 203.2 and 203.7 | 198.3, 194.2 and 193.9 |
| One task on a warm worker, the median of `bench small` | 0.4.0 | 0.149, 0.141 and 0.167 | 0.137, 0.157 and 0.145 |
| The same from the launch of `mayfly sql` | 0.4.0 | 0.78, 0.74 and 0.73 | 0.78, 0.78 and 0.82 |
| `bench full-size --size 10GB` | 0.4.0 | 12.4, 9.9 and 10.8 | 11.9, 10.4 and 11.3 |
| The same with `--shape tiny` | 0.4.0 | 8.5, 8.2 and 8.4 | 8.6, 8.0 and 8.4 |
| `bench join`, 3 GB on warm workers | The baseline | 1.78, 1.28 and 1.33 | 1.21, 1.20 and 1.17 |
| The same from no workers | The baseline | 3.9, 2.8 and 3.1 | 4.7, 4.3 and 3.1 |
| `bench storm --scenarios shared`, until 99% of 1,000 real workers run their tasks | 0.3.0 | 13.3, 13.1 and 12.0 | 15.3, 14.2 and 13.3 |

In `bench sql-night --burst-only --own-code`, where every job has its own JAR, the burst took 1.87, 2.19 and 1.97 times its ideal, against a goal of 1.3. On 0.4.0 it took 1.77, 2.06 and 2.12 times.

The first row is `bench full-size --workers 32 --size 427GB --file-size 2.7GB --store-rate 0.9MB --shared-rate`, whose ideal is 170.8 s. The machine's host was busy during its first pair.

On two cores of the busy machine, the first `./mayfly demo` from the release archive took 80 s.

## From the known issues

- Four cores are too few for a burst of 4,000 jobs in 10 s, which needs about 160 s of processor time.
- A load's planner reads 12 bytes for each recorded file whose name lies among the listed ones. With a condition on `"$file_modified_time"` it holds the name of each file that it takes.
- The hot keys of a window are shared in stages that the other keys wait for.
- The losses of 10,000 real workers are in [their own entry](losing-machines-at-the-peak.md).
