# The figures of the third release, and the first runs of 0.5.0's features

This was the manual's page of figures until 0.5.0 was measured. Most of it describes 0.3.0, and none of it describes later code. These sections were added
as 0.5.0's features were built, on four cores of a busy machine: workers of 1 GB, the next night, the joins on 8 workers, millions of files, shapes of query, the gateway and the burst of 4,000 jobs.
They are kept for the runs that have not been repeated. Every benchmark checked its answer.

**One machine** is an AMD EPYC VM with 32 vCPUs and 125 GB. It ran other work too, so times of a few seconds
are rough. Outside [the main job](#the-main-job), a run had 12 of its cores unless a section says otherwise.
Traffic was on loopback without TLS, with three schedulers and the bundled store on the workers'
cores. Dollars are at AWS's list prices.

## The main job

`./mayfly bench full-size` runs [the nightly query](../examples/sql/nightly.sql) with default settings.
It scans skewed clicks in CSV, joins them with a million accounts, and writes 7 million rows.

- **The ideal** is the time that the workers' links need to read the clicks once, at 625 Mbit/s each.
  The ideal cost is that much worker time and one request for each file.
- The time runs from the launch of `mayfly sql` to the manifest. No worker is warm at the start.
- The stand-ins have the links, latency, request rates and cold starts of Lambda and S3
  (`--profile aws`), and 5% of invocations are killed, duplicated, cut off or frozen.
- The input repeats a pool of 3.3 million rows with the keys varied, so that a worker meets as many
  distinct keys as it would in fresh data: 5.5 million in 13.3 GB.

| Where | Input | Workers | Ideal, s | Seconds | Against the ideal | Goal | Dollars |
|---|---|---|---|---|---|---|---|
| 220 hosts, 32 store nodes | 40 TB | 3,000 | 170.8 | 212.5 and 214.5 | 1.24 and 1.26, a miss | 1.15 | 20.50 and 20.35 |
| 28 hosts, 4 store nodes | 5 TB | 375 | 170.8 | 193.2 | 1.13 | 1.15 | 2.44 |
| 24 hosts, 32 store nodes | 448 GB | 256 | 22.4 | 31.1 | 8.7 s over, a miss | 7 s over | |
| The same | 114 GB | 256 | 5.7 | 12.6 | 6.9 s over | 7 s over | |
| The same, as the fleet's first job | 114 GB | 256 | 5.7 | 20.3 | 14.6 s over, a miss | 7 s over | |
| One machine | 448 GB | 32 | 179.3 | 186.6 (191.1) | 1.041, a miss | 1.04 | |
| One machine, slow store | 427 GB | 32 | 170.8 | 195.0 (195.6) | 1.14, a miss | 1.12 | 0.22 |
| The same, with one shared rate | 427 GB | 32 | 170.8 | 203.9 (208.0) | 1.19 | 1.20 | 0.23 |

A fleet's figures are single runs. One machine ran nothing else, and has the median and the worst of seeds 1 to 3. The runs of
40 TB, 448 GB and 114 GB were made [shortly before the release](forty-terabytes.md), without its last changes for a full store.

At 40 TB the store is the limit. Its 32 nodes move about 2.7 GB/s in all, and the job's last writes queue for them. Each worker moved
112 and 138 MB there, and made 33 and 41 requests besides those for input. The goals are 125 MB and 50 requests, and $19 for the job.

### On workers of 1 GB

`./mayfly bench full-size --workers 6 --size 80GB --file-size 2.7GB --worker-sizes 1GB,2GB` lets the job [choose its size](../docs/reference/costs.md#sizes-of-worker).
These are single runs on four cores of a busy machine, with an ideal of 172.9 s. The goals are 1.05 times the time on 2 GB, and 0.6 of its bill.

| Run | 2 GB, s | 1 GB, s | Time | Bill |
|---|---|---|---|---|
| 6 workers, seed 2 | 182.0 | 183.9 | 1.01 | 0.57 |
| 7 workers and 94.6 GB with `--store-rate 0.9MB`, seed 1 | 227.0 | 228.2 | 1.01 | 0.56 |

### The next night

`./mayfly bench full-size --workers 8 --size 106.7GB --nights 4` keeps the week in daily folders, and the query as a
[materialized view](../docs/reference/materialized-views.md). Each night adds a day of other rows, and drops the oldest. These are single runs on four cores of a busy machine, and every
answer was exact. The ideal is 170.9 s for the week, and 24.4 s for a day.

| Faults | Plain query, s | First night, s | Later nights, s | Their bill against the plain query's |
|---|---|---|---|---|
| None | 197.0 | 188.1 | 35.9 | 0.18 |
| 5% | 195.1 | 186.1 | 35.3 to 36.1 | 0.18 |
| 20% | 193.2 | 188.4 | 37.5 to 39.7 | 0.19 to 0.22 |

The goals at 5% are a quarter of the time and a fifth of the bill. The plain query runs first, and its scan was 7 to 10 s slower for no known reason.
The goal for 3,000 workers is 45 s and $3.50, and has not been measured.

### On a fleet

`verify/benchmarks/fleet` starts a cluster on many machines, and `fleet bench CONTROL full-size --size 40TB
--file-size 2.7GB` runs the benchmark there. Each host serves the input from its own pool, and everything else
goes through MinIO, in erasure sets of 4 with one parity. The machines are AMD EPYC VMs with 4 GiB a core, whose
speeds can differ twofold. Their network is tunnelled on their own cores, without TLS.
`WORKER_SIZES=1GB,2GB fleet up` gives the fleet both sizes, and `fleet bench` takes `--worker-sizes` and `--nights`.

### With a slow store

A few workers have the bundled store to themselves, which hides what the exchange costs a large fleet.
`--store-rate 0.9MB` gives each worker the share that it has at 40 TB, each way, and `--shared-rate` makes reads and
writes share it. A few workers then have the big job's bytes for each, though merges cost them more:

```sh
./mayfly bench full-size --workers 8 --size 106.7GB --file-size 2.7GB --store-rate 0.9MB
```

### Joins that can't be totalled first

`--shape large-join` joins every click with a table that is too large to broadcast, and `even-join` does so on keys with no
skew. Their ideal adds the bytes that such a join must move. These are single runs of `bench full-size --workers 8
--size 28GB --store-rate 10MB --seed 1 --faults 0%` on 4 cores of a busy machine, with an ideal of 50.9 s. The goal is 1.15 times that.

| `--shape` | Seconds | Against the ideal |
|---|---|---|
| `large-join` | 71.5 | 1.40, a miss |
| `even-join` | 79.8 | 1.57, a miss |

On 256 workers, `large-join` took 78.8 s for 906 GB. That is 1.60 times its ideal, and also a miss.

### Wide logs

Real clicks have about 100 columns and text keys, and come compressed. `--wide` serves such files. The ideal for Parquet counts
only the columns that are read, and the ideal for gzip is DuckDB's speed on one core. These are single runs of
`bench full-size --workers 8 --wide --seed 1`, in which one worker was cut off. The goal is 1.12, within Lambda's 1.16 cores.

| Options | Seconds | Against the ideal | Cores for each worker |
|---|---|---|---|
| `--format jsonl.gz` | 107.7 | 0.60 | 1.02 |
| `--format parquet --file-size 128MB --as-fleet 256` | 211.5 | 1.18, a miss | 0.49 |
| Gzip on 256 workers and 40 hosts: 1.18 TB | 127.4 | 0.71 | |
| Parquet there: 30.9 TB in 255,206 files | 229.9 | 1.28, a miss | |

`--as-fleet N` gives each worker the share of S3's request rate that it would have among N. Each of these Parquet files is
one row group. With small row groups, a scan of a few columns on thousands of workers
[fetches most of each file](scan-width.md#narrow-columns-time-against-money).

### Small files

A scan of small files can be no quicker than one read for each file at the store's request rate. These are single runs of
`bench full-size --shape tiny --workers 12 --faults 0% --as-fleet N --file-size SIZE`, at 22 to 220 reads a second.

| Files | CSV, 1 MB | CSV, 2.5 MB | CSV, 16 MB | Gzip, 1.3 MB | Parquet, 5 MB |
|---|---|---|---|---|---|
| The scan against that time. The goal is 1.1 | 1.04 | 1.04 | 1.11, a miss | 1.14, a miss | 1.06 |

### Millions of files

These are single runs of `verify/benchmarks/files/many_files.py`, whose store makes up tiny files and takes 30 ms for a request. They had 12 cores of a
busy, shared machine, or 4 at the lowest limit. The command had a heap of 256 MB, and the cluster was not told the limits.

| Arguments | Result | Goal |
|---|---|---|
| `8000000 --start-only --workers 12` | The scan is under way in 22.1 s | 30 s |
| The same with `--style flat` | 27.6 s | 30 s |
| `1000000 --reads 3000 --workers 6` | 1.09 times the limit's time, listing included | 1.1 |
| `1000000 --reads 6500 --workers 16`, and `--reads 8000` | 1.12 for each, a miss | 1.1 |

## Short jobs

Most jobs are small, and their time is the fixed cost: the command, the workers' start, the last stage and publishing.
These are single runs of `bench full-size --size 10GB --seed 1` on 32 workers, with Lambda's cold starts and one worker cut off.
All miss the goal of 3.5 s.

| `--shape` | `nightly` | `tiny` | `filtered` | `distinct` |
|---|---|---|---|---|
| Seconds over the ideal | 5.5 | 4.3 | 5.5 | 5.7 |

`./mayfly bench join --api java,sql` runs the nightly query on 3 GB and 16 cores, with no limit on the links and no faults. It
is timed from the submit, in a client that is already running. `./mayfly bench small` times 30 jobs of one task, and
then each command. The tables have the median of seeds 1 to 3, on a machine that ran nothing else.

| Seconds from submit to manifest | Goal | Median | Worst run |
|---|---|---|---|
| 3 GB in SQL, on 16 warm workers | | 1.27 | 1.38 |
| The same in Java | | 1.31 | 1.53 |
| 3 GB in SQL, from no workers | | 4.2 | 5.7 |
| One task with no code of its own, as in SQL, on a warm sandbox | 0.3 | 0.12 | 0.13. The slowest job took 0.45 |
| One task with its own code | 1 | 0.27 | 0.31 |
| A cluster's first job | | 1.15 | 1.34 |

| Command | up | put | doctor | submit | sql | status | jobs | get | down |
|---|---|---|---|---|---|---|---|---|---|
| Seconds | 3.6 | 0.7 | 1.4 | 1.1 | 0.7 | 0.4 | 0.5 | 0.6 | 0.9 |

On two cores, the first `./mayfly demo` from the release archive took 78 s in one run. Its job took 44 s, and the rest
went to training the start-up caches and to starting and stopping the cluster.

## Shapes of query

```sh
taskset -c 0-3 python verify/benchmarks/shapes/shapes.py /tmp/shapes --rows 16000000
```

This needs Python's `duckdb`. It runs clickstream queries on both engines, and checks every answer. On 0.5.0 and four cores of a busy machine, the geometric mean of 15 shapes
is 2.0 times DuckDB's time, from submit to manifest on warm workers. The worst is a lookup, at 0.33 s against 0.08 s. [The journal](shapes-of-queries.md) has each shape.

## Through the gateway

The client and a whole cluster of four workers shared four cores, as did the client and Trino 434. A small query is a filtered aggregate on 100,000 rows.
These are single runs on warm processes. [The journal](the-gateways-figures.md) has the cold ones, and where the time goes.

```sh
java -cp trino-jdbc-484.jar verify/benchmarks/jdbc/JdbcTimes.java JDBC_URL create small small small fetch fetch rate rate
```

| | Mayfly | Trino |
|---|---|---|
| A small query's median | 87 ms, and 114 in another run; 525 ms with `--profile aws` | 94 ms |
| Its p95 at 20 a second | 0.6 s | 0.2 s |
| The same [while the nightly job holds every slot](a-fair-queue.md#small-queries-beside-the-nightly-job), in successive runs of 20 s from a cold start | 29.7, 1.03 and 0.46 s | |
| Fetching 10 million rows | 7.4 s | 10.2 s |

## A night of queries

`./mayfly bench sql-night --seed 1` runs 400 queries of mixed sizes from 200 analysts, on real bytes and 32 slots. Half arrive in a
burst while the nightly job runs, and the leader is killed in it. This is one run, on 32 nearly quiet cores.

| | Goal | Measured |
|---|---|---|
| Seconds that small jobs take beyond their time alone, p95 | 1 | 0.32 |
| The same, counting those around the leader's death | 3 | 1.21 |
| Bytes read, against the same jobs run alone | 1.05 | 1.02 |
| Dollars, likewise | 1.15 | 0.76 |
| The burst's time, against its ideal of 75.2 s | 1.15 | 1.25, a miss |
| The same if every job has its own code, with `--burst-only --own-code` | 1.3 | 1.64, a miss |

A job with its own code needs new JVMs, so in that burst the slots had no task for about a sixth of the time.

## A burst of 4,000 jobs

In `./mayfly bench burst --seed 1`, 2,000 analysts submit 4,000 jobs within 10 s to 3,000 slots. The schedulers and the store are real, and **the workers are simulated** unless `--real` is given.
A small job has one task of 0.2 s, and its analyst has no other job. These runs had four cores of a busy machine, which the full burst overloads. Every job was published once and covered its input once.

| Options | A small job's p95, goal 2 s | Against the ideal | Its goal |
|---|---|---|---|
| None but `--warm-ups`, in four runs | 22 to 26 s, a miss | 1.34 to 1.44, a miss | 1.15 |
| `--jobs 500 --slots 375`, the worse of two seeds | 1.16 s | 1.08 | 1.15 |
| `--schedulers 5 --lose 2 --window 30s --warm-ups 500` | 50 s, a miss | 2.52, a miss | 1.3 |
| `--real --jobs 40 --slots 24 --schedulers 5 --lose 2 --storage-outage 3s` | 7.0 s, a miss | 1.39, a miss | 1.3 |

## Faults

### One at a time

In `./mayfly bench recovery --seed 1`, job code takes the times itself, from the fault or its last saved step to its next step. This is one run.

| Fault | Goal, s | Measured, s |
|---|---|---|
| A hand-off while every slot is busy, p95 | 0.5 | 0.06 |
| A killed worker, the worst of six | 3 | 0.67 |
| A frozen worker, the worst of six | 13 | 6.4 |
| The leader is killed as a wave ends | 3 added | 0.04 |

A scan of 25 minutes, whose workers hand off at the end of each life, took 1.012 times its ideal in one run.

### Machines that fail

`./mayfly bench outage --work 35s --storage-host ADDRESS` has 8 workers on 8 hosts, and 4 MinIO nodes. It kills the leader and
a store node, cuts off an eighth of the hosts, and compares the time with a calm run's. The goal is at most 12 s more.

| They strike | Seconds added, in one run |
|---|---|
| One after another, at the peak | 0.2, which is within the noise |
| Together, in the scan's last 8 s | 4.7 |

On a fleet, with a tenth of the hosts cut off for 70 s, they added 9.2 s to a job of 1.1 TB on 84 workers. They added 23.7 s to 5 TB on 375 workers,
in a run from before [hung writes were noticed](machines-that-fail.md#on-fleets). There is no such figure for 40 TB.

A MinIO node that is frozen, not dead, [holds up the job](../docs/reference/storage.md#minio-on-several-machines) for longer.

### Many faults at once

`./mayfly bench faults` has a slow store that stops for 3 s, the leader's death and cold starts of up to 4 s. Its tasks are
*paced*: they read little, and sleep for as long as real ones would work. The goals are 1.25 times the ideal, and a bill of 1.5 times the work.
Each figure is one run.

| `--shape` | Time against the ideal | Bill against the work |
|---|---|---|
| `waves`: faults in 40% of attempts | 1.28, a miss | 1.58, a miss |
| `fold`: one task that can't be split, over several lives | 1.23 and 1.27, a miss in one | |
| `storm`: every task has its own payload of 4 MB | 1.24 and 1.26, a miss in one | |

## Against earlier versions

Each pair ran alternately, three times each, on a machine that ran nothing else. A cell has the median and the worst run, in seconds.
The baseline is commit `fca5422`, the first that ran the main job. It has no `bench full-size`.

| Run | Against | Then | Now |
|---|---|---|---|
| The main job on the slow store | 0.2.0 | 277.8 (280.1) | 195.0 (195.6) |
| The main job, 448 GB | 0.2.0 | 188.3 (193.1) | 186.6 (191.1) |
| 3 GB in SQL, warm | 0.2.0 | 1.38 (1.38) | 1.27 (1.38) |
| 3 GB in SQL, from no workers | 0.2.0 | 3.97 (4.66) | 4.23 (5.73) |
| One task, warm | 0.2.0 | 0.107 (0.108) | 0.122 (0.127) |
| 3 GB in Java, warm | The baseline | 1.45 (1.50) | 1.43 (1.47) |
| 3 GB in Java, from no workers | The baseline | 4.15 (4.86) | 4.18 (4.45) |

Only two differences are larger than the noise. The main job is 30% quicker on the slow store, and a job of one task is 15 ms slower.
