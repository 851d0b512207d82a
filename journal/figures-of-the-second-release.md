# The figures of the second release

These were measured on the way to 0.2.0 (`b915b40`), and none describes later code. They are kept for the
comparisons that have not been repeated, and as the figures that later runs are set against.

Unless a section says otherwise, the hardware is an AMD EPYC VM with 32 vCPUs and 125 GB. **The quiet
machine** ran nothing else, though its host had other guests. **The shared machine** ran other work, so
its times are rough. Traffic was on loopback without TLS, with three schedulers and the bundled store on
the workers' cores. Dollars are at AWS's list prices.

## The main job at its real size

The method is that of [the next release's](figures-of-the-third-release.md#the-main-job).

### The end of a scan on 3,000 workers

`fleet bench CONTROL finish` repeats only the end of [the first 40 TB run](real-size-runs.md#forty-terabytes), which needs a tenth of the cores. Tasks wait for one instant,
write a partial result each, and a sixth as many read them back. These are single runs with 5% faults, on MinIO
nodes of 4 cores. A partial result of the nightly job now has 22 MB.

| Workers, hosts, store nodes | Each writes | Attempts that failed | Seconds to write | Seconds to read |
|---|---|---|---|---|
| 375, 3, 4, with the turns switched off | 37 MB | 23 | 57 | 30 |
| 375, 3, 4 | 37 MB | 0 | 33 | 24 |
| 3,000, 14, 32 | 22 MB | 0 | 32 | 36 |

With 214 workers each, the last run's hosts were a limit too. Even so, these times suggested that the whole job
would still miss 205 s on such a store, [as it did](the-starting-point.md).

### 256 workers on 60 machines

`verify/benchmarks/fleet` starts a cluster on many machines, and `fleet bench CONTROL full-size --size
SIZE` runs the benchmark there. Each host serves the input from its own pool, and everything else goes
through MinIO. The largest size had `--file-size 2.7GB`.

| Input | Ideal, s | Seconds | Against the ideal | Goal | Requests a worker, besides input | Cost against the ideal |
|---|---|---|---|---|---|---|
| 3.6 TB | 180.1 | 197.2 (197.8) | 1.095 (1.098) | 1.12 | 41 (41) | 1.09 (1.09), or $1.67 |
| 448 GB | 22.4 | 37.2 | 14.7 s over | 12 s over, missed | 24 | 1.47 |
| 114 GB | 5.7 | 17.2 (18.5) | 11.5 s over (12.8) | 12 s over, missed at worst | 13 (15) | 2.3 (2.4) |

The 448 GB figure is one run. The others are the median and, in brackets, the worst of seeds 1 to 3, from
before writes took turns and partial results shrank. The goals of 50 requests a worker, and of 1.15 times the
ideal cost at 3.6 TB, are met. Planned from sizes alone, jobs of 100 GB to 40 TB on 256 to 3,000 workers need
21 to 40 requests a worker (`RequestBudgetTest`).

| The 17.1 s over the ideal at 3.6 TB | Seconds |
|---|---|
| Starting the command, planning and submitting | 1.3 |
| Each slot's start, lost work, checkpoints and last write | 5.2 |
| Waiting for the scan's last task | 3.6 |
| Two rounds of planning from measured sizes | 0.6 |
| Merging 9.8 GB in 128 tasks | 4.7 |
| The last stage and the manifest | 1.7 |

The machines were AMD EPYC VMs with 4 GiB a core, whose speeds can differ twofold. Their network was
tunnelled on their own cores, without TLS. Every fleet figure was taken without `MINIO_FS_OSYNC=on`, which
`fleet` now sets, and whose cost on a fleet has not been measured.

| Role | Machines | Cores each | Load or capacity |
|---|---|---|---|
| Hosts | 24 | 8 | 0.52 cores for a scanning worker, with its share of the relay and the input server |
| MinIO, in erasure sets of 4 with one parity | 32 | 4 | 4.8 GB/s written and 6.2 read; 6,200 writes or 4,700 reads of 64 KiB a second. `fleet store` measured these on another fleet of the same shape |
| Schedulers | 3 | 2 | |
| The platform and the client | 1 | 4 | |

### On one machine

These are the defaults on the quiet machine, with seeds 1 to 3: 32 workers read 448 GB, and the ideal
is 179.3 s.

| | Goal | Median | Worst |
|---|---|---|---|
| Seconds to the manifest | | 189.2 | 191.4 |
| Against the ideal | 1.08 | 1.055 | 1.067 |
| Requests besides those for input | 5,000 | 2,527 | 3,694 |
| Dollars, against the ideal's 0.192 | | 0.205 | 0.209 |
| GB written to the store | | 2.5 | 2.5 |

In the worst run, planning and submitting took 1.3 s, the scan 186.1 s, and the rest 4.0 s. With so few
invocations, one fault fired in each run. It was a duplicate in two runs, and a silent cut in the worst.
The host's other guests can add about 0.02 to the ratio.

### Across real lifetimes

`./mayfly bench full-size --workers 8 --size 936GB --file-size 2.7GB` gives each worker 25 minutes of
work, across lives of 10 minutes. One run on the shared machine took 1,525 s with 16 hand-offs and one
lost worker. That is 1.017 times the ideal, and the goal is 1.10.

A task also resumes inside a gzip file. One of 4 GB was read over ten lives of 20 s, at 160 Mbit/s, on the shared
machine. The goal is 1.1 times the file's bytes, and 1.1 times the time with no cap on a life.

| One fault a run | Time | Bytes |
|---|---|---|
| At a random moment, six runs | 1.03 to 1.05 | 1.02 to 1.04 |
| At the worst moment, eight runs | 1.07 to 1.11, a miss in one | 1.05 to 1.09 |
| With about 20 attempts in lives of 5 s, at 625 Mbit/s, three runs | 1.14 to 1.27, a miss | 1.07 to 1.08 |

### Other queries and formats

`--shape` picks another query: a tiny answer, a filter on both sides of the join, `count(DISTINCT)`, a
join too large to broadcast, or four dimension joins. Its ideal adds the bytes that such a query must
move besides the clicks. `--format` picks JSON Lines, gzip or Parquet. The ideal for Parquet counts only
the columns that are read, and the ideal for gzip is DuckDB's speed on one core.

Each figure below is the time against that ideal, in one run with 32 workers on the quiet machine. The goal
is 1.5. At 10 GB the ideal is only 4 to 5 s, so starting and publishing use all that the goal allows.

| `--shape` | 100 GB | 40 GB | 10 GB |
|---|---|---|---|
| `tiny` | 1.13 | 1.27 | 2.03, a miss |
| `filtered` | 1.23 | 1.40 | 2.36, a miss |
| `distinct` | 1.29 | 1.51, a miss | 2.46, a miss |
| `large-join` | 1.31 | 1.61, a miss | 3.12, a miss |
| `dimensions` | 1.15 | 1.35 | 2.30, a miss |

## Reading input

One worker ran an aggregate on `up --workers 1 --profile aws`, over files that DuckDB wrote. The figure is
the bytes read over the scan's time, on the shared machine: the median of three runs, with the worst in
brackets. The goals are 90% of the link, and under 5% more time when one request in 300 stalls.

| Input | Mbit/s, of 625 | With the stalls |
|---|---|---|
| Large CSV files | 617 (613) | Too few requests for one to stall |
| Large Parquet files | 611 (607) | 612 (611) |
| Two columns of 28 such files | 610 (609) | 611 (602) |
| Two columns of 7, a task of under 2 s | 569 (556, a miss) | 565 (476, a miss) |
| CSV files of 305 KB | 617 (615) | 613 (589) |
| Parquet files of 412 KB | 612 (609) | 617 (615) |

A stage of 20 tasks, each with 33 MB of CSV, ran at 615 Mbit/s on that worker, since each task's reads start
while the one before it ends. A task still costs about 60 ms for its last write and its commit.
[The journal](reading-into-the-next-task.md) has other stages.

`formats.DuckDbComparison` in `verify/alternatives` compares the CPU time of whole SQL jobs with that of
DuckDB 2.0 on one thread. The store is in memory and the JVM is warm. Each range covers the cases of a row and one
to four runs, on the shared machine, where a ratio moves by up to 0.25 between runs. The goal is 1.2.

| Scan | CPU time against DuckDB's |
|---|---|
| Wide JSON Lines | 0.55 to 0.95 |
| JSON Lines in gzip | 0.51 to 0.78 |
| Parquet, grouped by text or numbers | 0.59 to 1.18 |
| Parquet, filtered on a URL, on dictionary text or with `LIKE` | 0.64 to 1.13 |
| Parquet, three sums or nanosecond timestamps | 0.73 to 1.11 |
| Parquet, one sum alone | 1.10 to 1.36, a miss in two runs of four |
| Parquet, 30 scans of nulls, wide text and other encodings | 0.51 to 1.61, a miss in five |
| Parquet, 14 scans that Mayfly was not tuned to | 0.39 to 1.38, a miss in two |

A job that reads nothing costs 13 to 21 ms against DuckDB's 4 to 6, which shows in the shortest scans. Mayfly
scans a column for a bare `min` or `max`, which takes about 16 times as long as DuckDB does.

A new process spends about 2 s more than a warm one. Over 200 million rows and without the start-up cache,
`formats.ColdComparison` gave 1.03 to 1.24 for three sums, 1.45 to 1.64 for a filter and 1.52 to 1.89 for one sum,
in three runs each. Most of those miss the goal.

The journal has the command and each query, for [JSON](parsing-at-duckdbs-speed.md) and for
[Parquet](short-parquet-scans.md).

## The main job at full speed

`taskset -c 0-15 ./mayfly bench join --api java,sql` runs the nightly query on 16 workers, with no limit
on their links and no faults. It reads 40 million clicks in 3 GB of CSV. The time runs from the submit,
in a client that is already running. [The figures](#against-earlier-versions) are beside those of earlier
versions.

### Against Trino

`verify/benchmarks/peers/compare FOLDER --rounds 3 --warmups 2` runs eight queries over 40 million rows on
Mayfly and on Trino 434, in turn. They ran on 16 cores of the shared machine, while tests ran on its other cores.
Both are timed from a client that is already running, planning included, and every answer is checked. Trino has a
16 GB heap and reads local files, and the faster of its two modes is shown. The figures are medians of three
rounds. The goal is twice Trino's speed.

| Seconds on CSV, on Parquet | Mayfly | Mayfly, from the command's launch | Trino | Trino over the first column |
|---|---|---|---|---|
| `nightly` | 1.20, 0.74 | 1.93, 1.62 | 4.81, 3.44 | 4.0, 4.7 |
| `variant` | 1.76, 1.43 | 2.64, 1.90 | 7.21, 6.11 | 4.1, 4.3 |
| `categories` | 0.88, 0.64 | 1.61, 1.44 | 2.01, 0.84 | 2.3, 1.3 (a miss) |
| `regulars` | 1.30, 0.86 | 1.91, 1.59 | 3.69, 2.87 | 2.8, 3.3 |
| `hourly` | 1.05, 0.52 | 1.75, 1.32 | 2.26, 1.02 | 2.1, 1.95 (a miss) |
| `pages` | 1.01, 0.78 | 1.91, 1.63 | 2.53, 1.36 | 2.5, 1.7 (a miss) |
| `daily` | 1.09, 0.85 | 1.86, 1.51 | 3.54, 2.40 | 3.2, 2.8 |
| `customers` | 1.24, 0.79 | 1.81, 1.43 | 2.95, 1.59 | 2.4, 2.0 |

Mayfly was not tuned to the last two queries. Rounds differ by up to two fifths, so `customers` on Parquet is within
the noise of the goal: Mayfly took 0.71 to 1.03 s, and Trino 1.36 to 1.63. Trino has been up to two fifths
faster on the quiet machine, and Mayfly up to a quarter.
[The journal](sub-second-queries.md#result) has every range.

Spark, Dask and DuckDB were [compared with 0.1.0](figures-of-the-first-release.md#the-main-job-at-full-speed)
on the nightly query, and have not been run since.

## Small jobs and commands

`./mayfly bench small --seed 1` times 30 jobs of each kind from submit to manifest, and then each command in a
fresh cluster. These are three runs on the quiet machine.

| A job of one task | Goal, s | Median | Worst |
|---|---|---|---|
| With no code of its own, as in SQL, on a warm sandbox | 0.3 | 0.11 | 0.28 |
| With its own code | 1 | 0.27 | 0.33 |
| A cluster's first job | | 1.28 | 1.32 |

| Seconds | up | nodes | put | doctor | submit | sql | wait | status | logs | jobs | get | prune | down |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Median | 3.84 | 0.58 | 0.77 | 1.73 | 1.10 | 0.66 | 0.42 | 0.39 | 0.54 | 0.41 | 0.65 | 0.45 | 0.87 |
| Worst | 3.86 | 0.59 | 0.78 | 1.76 | 1.18 | 0.72 | 0.45 | 0.43 | 0.59 | 0.44 | 0.72 | 0.52 | 0.89 |

A job with its own code always starts a fresh worker. With TLS, such a worker took 0.56 to 0.75 s from its launch to
its first commit. Those are the medians of four runs of 11 starts on the shared machine
(`isolation.IsolationComparison` in `verify/alternatives`). The goal is 0.8 s, and the worst start missed it at 1.10.

On two cores of the shared machine, `./mayfly demo` from the release archive took 73 s in one run.

## The scheduler

Tasks in these benchmarks are **paced**: they read little, and sleep so that they last as long as real
ones would. They test the scheduler with more workers than one machine could feed, and
say nothing about the exchange. Their ideal is the paced work divided by the slots.

`./mayfly bench nightly --seed 1` runs 2,500 such tasks on 500 slots, with 5% faults. One run on the quiet
machine took 194.9 s against an ideal of 180. That is 1.083 times the ideal, and misses the goal of 1.06. For
5 s of it, the 500 JVMs waited for cores to start on. It billed 1.04 times its useful work. The machine's
memory was touched first, since a fresh VM's first touch is slow.

### What each fault costs

`./mayfly bench recovery` was run once on the shared machine. Job code takes the times itself, from the
fault or its last saved step to its next step.

| Fault | Goal | Measured |
|---|---|---|
| A hand-off while every slot is busy, p95 | 0.5 s | 0.06 s |
| A killed worker | 3 s | 0.66 s |
| A frozen worker | 10 s | 1.9 s |
| The leader killed as a wave ends | 3 s added | 0.16 s |
| Two crawling workers, a stuck one, and a last task ten times its planned size | | 1.12 times the ideal |

The frozen worker's 1.9 s did not repeat. When 0.3.0 gave 6.4 s for the worst of six, both versions were run side by side
with seed 1, on six cores each. `b915b40` took 6.3 s and 0.3.0 took 6.5 s. Why the earlier run was quicker is not known.

`./mayfly bench stragglers` runs the nightly SQL on 8 workers with narrow links, for about 30 s. One worker
crawls, stalls, freezes or goes silent.

| Input | Struck while it | Seconds added | Goal |
|---|---|---|---|
| CSV, three seeds on the quiet machine | Fetches, scans, writes or merges | 0.4 at the median, 4.1 at worst | 10 |
| Parquet, one seed on the shared machine | Scans or writes | 4.7 to 9.7 | 10 |
| Gzip, the same | Scans or writes | 6.3 to 16.2 | 18 |

With 5% faults (`--formats csv --runs 16`) that job took 1.4 s more at p95, against a goal of 5. Only about 15
faults fired in those runs. Backups took 0.05% of the attempts' time, against a goal of 3%.

With 40% of invocations going wrong, `./mayfly bench nightly --slots 48 --faults 40% --waves 4
--task-time 25s` took 1.11 times its ideal, in one run on the shared machine. The goal is 1.3. With faults in
40% of task attempts (`--slots 24 --faults-per attempt --waves 8 --task-time 10s`), three seeds took 1.59 to
1.67 times the ideal, because zombies fill the platform's places. With `--platform-limit 36` they took 1.27 to
1.32. [The journal](slow-and-lost-workers.md) has more kinds of slow worker, in simulated time.

### The connect-back storm

In `./mayfly bench storm`, 1,000 real workers start from nothing and share a payload of 4 MiB. The floor is the
same workers with no scheduler: a stub answers each dial with a prepared grant. The bare floor leaves out the
dial, the job's JAR and the checksum too. The goal is 1.25 times the floor. These ran on the quiet machine.

| Seconds until 99% of tasks run | Measured | Floor | Bare floor | Ratios |
|---|---|---|---|---|
| Seed 1 | 11.9 | 11.0 | 9.2 | 1.08; 1.29, a miss |
| Seed 2 | 12.0 | 9.4 | 7.6 | 1.28 and 1.58, both misses |

### Small jobs in the midnight burst

In `./mayfly bench night --minutes 2`, half of the night's jobs arrive in a burst. They have their own code, so
a slot that moves to another job pays for a cold start. Each row is one run on the quiet machine, and the first
four overlapped there. The goals are twice the p95 time on an idle cluster, and at most 3 s more for the
leader's death.

| Slots | Also | p95 of small jobs in the burst, s | When idle, s | Ratio |
|---|---|---|---|---|
| 60 | | 2.33 | 2.37 | 0.98 |
| 60 | Larger jobs block in long calls (`--long-calls`) | 3.39 | 2.37 | 1.43 |
| 60 | The same, with another seed | 4.29 | 2.86 | 1.50 |
| 200 | | 4.93 | 2.81 | 1.75 |
| 200 | The leader is killed in the burst (`--crash-at 17s`) | 6.36 | 2.99 | 2.13 |

The p95 of each job's own slowdown is stricter, and was 1.2 to 3.2. Most of the slowest jobs had lost a worker.

## Against earlier versions

The baseline is commit `fca5422`, the first that ran the main job. The release is 0.1.0, commit
`1a8a18c`. Each was run alternately with 0.2.0, three times, on the quiet machine. The
commands are those above.

| Seconds, median (worst) | Earlier | 0.2.0 |
|---|---|---|
| A job of one task, warm, against the release | 0.117 (0.185) | 0.112 (0.279) |
| 3 GB in SQL, warm, against the release | 1.39 (1.66) | 1.17 (1.65) |
| 3 GB in SQL, as a new cluster's first job, against the release | 4.82 (4.97) | 5.40 (5.45) |
| 30 GB in SQL (`--passes 10 --rounds 1`), warm, against the release | 11.6 (12.0) | 7.9 (8.9) |
| The same from no workers | 12.6 (12.9) | 11.9 (12.1) |
| 3 GB in Java, warm, against the baseline | 1.33 (1.53) | 1.18 (1.50) |
| 3 GB in Java, from no workers, against the baseline | 3.82 (4.33) | 3.92 (4.17) |

Neither has `bench full-size`. With the release's way of planning, the 448 GB job took 219.3 s (220.8 at
worst) and 133,000 requests besides input. [The journal](the-price-of-real-size.md) has where the
short jobs' time goes.
