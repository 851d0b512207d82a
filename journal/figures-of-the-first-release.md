# The figures of the first release

These were measured on the way to 0.1.0 (`1a8a18c`), and none describes later code. They are kept
because they are the only runs of the paced job on 557 machines, of Spark and Dask, and of a
25-minute task. [separate-machines.md](separate-machines.md) has the partitions and power cuts.

Two of them mislead. The main job here is paced: its tasks sleep over 1/1,800 of the bytes, so its
1.11 times the ideal says nothing about the exchange. With real bytes that version planned a different
job, which did not finish at 3.6 TB. The storm's floor here is also the
[harder, earlier one](the-storm-floor.md).

Unless a section says otherwise, the hardware is an AMD EPYC VM with 32 vCPUs and 125 GB. **The quiet
machine** is one that ran nothing else. **The shared machine** ran other work, at the load average given. Traffic was on loopback without
TLS, with three schedulers and the bundled store on the same cores. Dollars are at AWS's list prices.

## The main job under faults

`./mayfly bench nightly --seed N` on the quiet machine, alternately with the baseline, `fca5422`. 500
slots run 2,500 tasks of 25 to 50 s: the real join and aggregation over 3.8 GB, with cold starts and no
limit on the start rate. Every task fetches the same 4 MB payload. **Reads are paced, with no catching
up,** so that a task of 1 to 2 MB lasts as long as one of 2.7 GB would. The ideal is the paced work over
the slots, 180 s. 5% of invocations go wrong.

| Version | Seed | Seconds | × ideal | Billed × useful | Faults mid-task | Storage reads | Writes | Dollars |
|---|---|---|---|---|---|---|---|---|
| baseline | 101 | 199.1 | 1.106 | 1.049 | 28 | 12,452 | 15,107 | 3.23 |
| baseline | 102 | 194.1 | 1.078 | 1.039 | 26 | 12,532 | 15,433 | 3.20 |
| baseline | 103 | 195.7 | 1.087 | 1.046 | 26 | 12,524 | 15,326 | 3.22 |
| `fe8bbd0` | 101 | 192.8 | 1.071 | 1.034 | 26 | 13,888 | 15,458 | 3.19 |
| `fe8bbd0` | 102 | 192.4 | 1.069 | 1.036 | 26 | 13,550 | 15,432 | 3.19 |
| `fe8bbd0` | 103 | 197.9 | 1.099 | 1.034 | 27 | 13,176 | 15,303 | 3.18 |
| `fe8bbd0` | 104 | 192.5 | 1.070 | 1.031 | 25 | 13,574 | 15,449 | 3.18 |
| `fe8bbd0` | 105 | 196.5 | 1.092 | 1.033 | 26 | 13,475 | 15,381 | 3.18 |

The goals are 1.10 at the median, 1.20 at worst and 1.10 billed; the results are 1.071, 1.099 and at most
1.036. The gap to the baseline is inside the baseline's own range, so only the gain in billed time is
shown. Of the median run's 12.8 s over the ideal, 7.3 s pass while 500 JVMs start on 32 cores.

The same command, alternately with 0.1.0 (`1983858`). Other guests took CPU from the machine during seeds
102 and 103, 400 to 1,400 s a run. Both versions then missed 1.10, so the medians are 1.101 and 1.107.
No gain in time is shown; storage writes are halved.

| Seeds 101, 102, 103 | × ideal | Billed × useful | Storage reads | Writes |
|---|---|---|---|---|
| 0.1.0 | 1.092, 1.101, 1.101 | 1.052, 1.056, 1.054 | 13,648 to 13,750 | 14,919 to 15,242 |
| `cf7872a` | 1.073, 1.131, 1.107 | 1.040, 1.071, 1.056 | 10,136 to 10,516 | 7,038 to 7,241 |

Other rates, one run each on the shared machine (load average 14 to 42):

| Options | Seconds | × ideal | Billed × useful | Faults mid-task | Dollars |
|---|---|---|---|---|---|
| `--faults-per attempt` (5% of task attempts) | 197.5 | 1.097 | 1.048 | 135 | 3.23 |
| `--faults 20%` | 202.9 | 1.127 | 1.070 | 107 | 3.29 |
| `--start-rate lambda` | 193.8 | 1.077 | 1.036 | 27 | 3.19 |

500 workers fit in Lambda's first 1,000 starts, so its ramp costs nothing here. At that rate 3,000 would
need 20 s; that was not run.

## What each fault costs

`./mayfly bench recovery`, on 24 slots of the quiet machine, one run. Job code
takes the times itself, from its last saved step or the fault to its next step.

| Fault | Goal | Measured |
|---|---|---|
| A hand-off with small state, p95 | 0.5 s | 0.053 s with slots to spare (48 timed); 0.049 s without (93); 0.14 s on a busy machine |
| A killed worker, worst of 6 | 3 s | 0.044 s |
| A frozen worker, worst of 6 | 13 s | 9.96 s |
| The leader killed as a wave ends | 3 s added | 0.30 s, and no task restarted; 0.70 s on a busy machine |
| Two crawling workers, a stuck one, and a last task ten times its planned size | | 1.40× the ideal of 26 s; 3.24× without splits |

`./mayfly chaos failover`, four runs with 12 workers on the shared machine (load average about 35), 8
faults of each kind. The goal is 3 s, and no task restarted.

| The leader is | To the next commit | Until every worker is back |
|---|---|---|
| Killed | 0.13 to 0.55 s | 0.30 to 0.58 s |
| Paused | 1.68 to 2.16 s | 2.42 to 2.74 s; once 3.47 s, at a load average over 200 |

A worker is ready for its first grant after 0.19 to 0.20 CPU-seconds, with 58 to 59 MiB resident. Those
were read from `/proc` when its first message arrived, in three launches on the shared machine.

## A long task

`./mayfly bench long --duration 25m --lifetime 10m --state-mb 512`, one run, on the same machine at a
load average of 25 to 350. One task is paced to 1,500 s with no catching up, on workers with
625 Mbit/s. The four ways ran side by side, and every answer was exact.

| | Seconds | Against no cap | Checkpoints | Storage writes |
|---|---|---|---|---|
| No cap | 1,549 | | 60 | 523 |
| Capped, saving changes (goal: at most 1.05; met) | 1,574 | 1.016 | 52 | 486 |
| Capped, saving whole state | 1,608 | 1.038 | 21 | 872 |
| Capped, with 5% faults and an injected kill, freeze and silent cut (7 attempts) | 1,668 | 1.077 | 100 | 631 |

The short default (100 s, a 40 s life, 32 MiB) gave 1.032. With 64 MiB it gave 1.055, a miss.

## The main job at full speed

`taskset -c 0-15 ./mayfly bench join --data DIR --api java,sql --format csv,parquet --launch`, three times on the quiet machine. The store and three schedulers share the 16 cores. All engines read the same files: 40 million clicks (3 GB of CSV, Zipf 1.1) and a million accounts, giving 2.9 million rows. Seconds, median (range).

| | CSV, warm | CSV, from launch | Parquet, warm | Parquet, from launch |
|---|---|---|---|---|
| Mayfly, Java | 1.55 (1.32-1.69) | 3.94 (3.90-4.06) | 1.19 (1.07-1.36) | 4.25 (3.92-4.45) |
| Mayfly, SQL | 1.41 (1.30-1.59) | 4.29 (4.27-4.51) | 1.19 (1.09-1.30) | 4.33 (4.27-4.38) |
| Spark 4.3, one executor of 16 cores | 8.10 (6.77-8.91) | 21.4 (19.7-27.0) | 5.35 (5.17-6.25) | 20.0 (19.3-22.8) |
| Spark 4.3, 16 executors (one launch) | 10.3, 12.1 | 39.0 | 6.15, 7.43 | 33.8 |
| Dask 2026.8 | 14.5 (12.9-16.3) | 17.4 (16.9-18.4) | 10.9 (10.7-11.0) | 13.4 (13.2-14.5) |
| DuckDB 1.5.1, one process | 1.91 (1.64-2.02) | 2.30 (1.89-2.47) | 1.05 (0.98-1.30) | 1.53 (1.34-1.58) |

From submit in a running client with no workers, Mayfly took 4.05 (4.03-4.50) and 3.83 (3.78-3.86) on CSV, and 2.94 (2.83-3.14) and 3.03 (2.90-3.03) on Parquet, through Java and SQL.

- Warm, Mayfly takes 0.7-0.8× DuckDB's time on CSV and 1.1× on Parquet. From launch it takes 1.7-2.8×.
- "From launch" starts with no workers. Mayfly's schedulers and store are already up and have run jobs, and Spark's master is up; Dask's time includes starting its scheduler. `mayfly up` takes [a few seconds](#small-jobs-and-commands) more.
- Mayfly groups the clicks below the join, which suits this query. The peers ran it as written.
- Spark had a broadcast hint, 32 shuffle partitions and JDK 17; its single executor had 32 GB and the parallel collector. No other settings were searched.
- The peers read and wrote a RAM disk, and Mayfly its own store, which syncs to disk. The peers' 3 GB and 0.3 GB runs were on another machine of the same kind, where Mayfly's generated workload took 1.33-1.58 s warm.

| CSV, Java API | 0.3 GB, warm | 0.3 GB, from launch | 30 GB, warm | 30 GB, from launch |
|---|---|---|---|---|
| Mayfly | 0.67 (0.60-0.89) | 2.84 (2.69-2.95) | 9.53, 10.15 | 11.8 |
| Spark, one executor | 2.99 (2.56-3.23) | 16.5 (15.9-16.6) | 46.3 | 65.7 |
| Dask | 2.60 (2.46-2.74) | 5.09 (4.96-5.31) | not run | not run |
| DuckDB | 0.41 (0.37-0.47) | 0.65 (0.61-0.66) | 12.7 | 16.0 |

Three launches each at 0.3 GB, and one at 30 GB, where Mayfly's first run from no workers took 13.6 s. At 0.3 GB, Mayfly is only 1.8× as fast as Dask from launch, which misses the goal of 2×.

### Against the baseline

`taskset -c 0-15 ./mayfly bench join --seed N` on generated data, alternately, seeds 1 to 3. Seconds from
the submit in a running client. Neither pair differs beyond the noise.

| Version | From no workers | Warm, median of three | Warm, worst | Billed seconds |
|---|---|---|---|---|
| baseline | 4.57, 3.54, 3.92 | 1.47, 1.43, 1.47 | 1.63 | 36.6, 35.6, 36.4 |
| `05e5cad` | 3.54, 3.64, 4.16 | 1.44, 1.33, 1.58 | 1.74 | 35.8, 34.6, 38.4 |
| 0.1.0 | 4.51, 4.08, 3.87 | 1.43, 1.51, 1.41 | 1.67 | 35.6, 36.7, 34.9 |
| `cf7872a` | 4.02, 4.16, 3.48 | 1.53, 1.49, 1.37 | 1.67 | 36.6, 36.4, 34.7 |

### Workers that live for 20 s

`taskset -c 0-15 ./mayfly bench join --data DIR --passes 80 --lifetime 20s --rounds 0` reads the 3 GB of CSV 80 times, 242 GB in all. It took 67.3, 67.7 and 69.7 s from no workers, with 45-47 hand-offs and no lease lost. Spark read 80 links to each file, with 16 executors killed at 20 s of age, its shuffle service, raised failure limits and fast-start JVM flags. Its one run was stopped at 440 s; at 420 s it had finished 3,388 of 16,000 scan tasks. It ran on the other 16 cores during Mayfly's last two runs.

### One large task

`./mayfly bench join --scale 0.9 --one-task --rounds 0` reads 2.7 GB in 180 files as one task, and runs the rest of the job, on one cold 2 GB worker: 12.5 and 12.0 s, with 1,212 and 1,147 MiB resident at the peak. The worker was not pinned to one core, and Spark was running on the other 16.

## Small jobs and commands

`./mayfly bench small`, once on the quiet machine: a one-task job takes 0.092 s from submit to manifest on a warm sandbox at the median, and 0.181 s at worst. A cluster's first job, on a cold worker, takes 1.08 s.

Each command was timed from a shell on the quiet machine, in five fresh clusters (`up --workers 4` after `prepare`) at `62381cc`.

| Seconds | up | nodes | put | doctor | submit | sql --detach | wait | status | logs | jobs | get | prune | down |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Median | 3.22 | 0.47 | 0.49 | 1.61 | 1.09 | 0.97 | 0.55 | 0.50 | 0.47 | 0.46 | 0.60 | 0.48 | 0.90 |
| Worst | 3.35 | 0.50 | 0.53 | 1.64 | 1.19 | 1.05 | 0.64 | 0.55 | 0.59 | 0.53 | 0.65 | 0.55 | 0.92 |

`taskset -c A,B ./mayfly demo` from the release archive took 61, 65 and 70 s on two cores of the shared machine, with a second demo on two others.

## The connect-back storm

`./mayfly bench storm`, on the shared machine while it was quiet. It also runs the three
schedulers (1 GB heap each), the platform and the bundled store. 1,000 real worker processes start
from nothing and each needs 4 MiB. The same storm with 3,000 workers is
[below](#the-storm-3000-real-workers).

The floor is the same worker program, invoked directly to read the same objects with no scheduler,
just before each storm. For both, the host starts up 32 processes at a time. Each cell lists every run.

| Scenario | Floor p99, s | Tasks running p99, s | Ratio | Grants a task | Healthy leases ended | Heartbeat reply p99 |
|---|---|---|---|---|---|---|
| One shared payload | 6.48, 6.68 | 8.32, 10.10 | 1.28, 1.51 | 1.000 | 0 | under 25 ms |
| A payload for each task | 5.87, 7.62 | 8.45, 10.03 | 1.44, 1.31 | 1.000 | 0 | under 25 ms |
| Shared, 2% slow downloaders | 5.97 | 8.49 | 1.42 | 1.000 | 0 | under 25 ms |
| Shared, no limit on starts (`--starts-at-once 0`, the hosts' default; some other load) | 7.27 | 12.35 | 1.70 | 1.000 | 0 | 100 to 250 ms |

Slow downloaders (2.5 Mbit/s, so longer than a lease) are counted apart: the last of 19 ran at 22.4 s,
against 19.4 s in the floor. Heartbeat replies are timed by the workers, until about 2 s after the storm.
The machine is short of CPU, so the ratio mostly follows a cold worker's CPU time: 214 ms, against 165 ms
for one that only reads its payload.

| Fault, once half of the workers have dialled in | All back, s | Worst, on a busy machine, s | Tasks restarted |
|---|---|---|---|
| The leader is killed | 0.78, 0.88 | 1.53 | 0 |
| Every connection is reset | 0.62, 0.89 | 2.19 | 0 |

### Ways to deliver payloads

`payloads.PayloadComparison` in `alternatives`: the product's core and lease logic on loopback sockets,
with simulated workers and modelled links (10 Gbit/s for the scheduler, eight times that for storage).
Payloads are log-normal with a mean of 4 MiB, and 2% of workers are slow. One run each, on a busy machine.

| Way | p99 running with 3,000 workers | Scheduler's buffers | Starts to repeat work |
|---|---|---|---|
| Inline, unpaced | 60% not running after 45 s | 9,310 MiB | Resends to slow workers always, to others from about 1,000 workers |
| Inline, with workers that take any byte as life | 10.4 s | 8,985 MiB | Not up to 3,000, but passes a 1 GB heap before 1,000 |
| Through the scheduler, with credits | 11.6 s | 64 MiB | Not up to 8,000 |
| **From storage, by hash** | 3.9 s (13.3 s if storage has one link too) | under 1 MiB | Not up to 3,000 |

No way lost a lease at any load tried.

## The scheduler's reserve

`./mayfly bench scheduler`, on the same quiet machine: three members with a 1 GB heap each. Simulated
workers run the real lease logic on one real socket each, and their tasks write no output. A process
here may hold 20,000 descriptors, so 18,000 were connected and not 30,000. The schedulers invoke with
`--invocation-type Event`; the default takes a second descriptor for each worker. One run of the benchmark.

| | |
|---|---|
| Invoking 18,000 simulated workers and granting each a task | 3.2 s |
| Durable commits a second, 150,000 tasks from submit to manifest | 47,339, 50,690, 42,825 (40,817 at worst in an earlier run on a busy machine) |
| Heartbeat reply p99 meanwhile | 50 to 100 ms |
| Leader's live heap afterwards | 101 MiB |
| 15,000 no-op tasks on 16 real workers, a second, five warm runs | median 6,101; 5,408 to 6,320. The first job after a start: 2,384 |

| Tasks in the job, on 1,000 simulated workers | 1,500 | 15,000 | 150,000 |
|---|---|---|---|
| Leader's live bytes a task | 879 | 819 | 578 |
| Microseconds a task, median of three | 61 | 20 | 15 |

| Past jobs of 500 tasks (history cut to 100 jobs; the default keeps 5,000) | 250 | 500 | 1,000 | 2,000 |
|---|---|---|---|---|
| Most MiB in a member's folder (a snapshot replaces the log every 64 MiB) | 21 | 43 | 63 | 70 |
| Seconds from starting all three killed members to a job's status | 2.6 | 4.6 | 3.2 | 3.4 |

## A night of jobs

`./mayfly bench night --seed 11`, one run on the shared machine (load average about 50). 400 jobs from
200 analysts on 200 slots: 300 small (1 to 5 tasks of 0.5 to 2 s), 96 medium, and 4 big ones with 36 s
tasks and 56% of the work. Half arrive within 5 s. One analyst submits 40 at once, with the limit for
one analyst set to 30. Tasks are paced. 10 faults fired mid-task, and the leader was killed at 300 s.
The night took 572 s and billed 1.02 times its paced work.

| | Goal | Measured |
|---|---|---|
| Small jobs' p95 time against an idle cluster | At most 2 | 1.00; 1.02 in the burst |
| p95 of each small job's own slowdown | At most 2 | 1.13; 1.16 in the burst |
| The same against its tasks' paced length | | 1.34; 1.40 in the burst |
| Slots under a lease while work waits | At least 90% | 99.8% |
| Analysts' shares against an even one | 0.75 to 1.25 | 0.96 to 1.03; 1.00 for the one with 40 jobs |
| Slots that big jobs gave back at a checkpoint | | 778 |
| Submits refused past the limit, then retried | | 341 |
| Published exactly once, with the right answer | 400 | 400 |
| Billed once idle | 0 | 0 s |

Two-minute nights (`--minutes 2`), one run each, at a load average of 100 or more:

| Run | p95 time in the burst, against idle | p95 of each job's slowdown in the burst | |
|---|---|---|---|
| `--seed 1` | 1.18 | 1.36 | met |
| `--seed 1 --scheduler head-start=0s` (plain max-min) | 1.53 | 2.22 | missed |
| `--seed 855509 --slots 20` | 1.10 | 1.38 | met |
| `--seed 2 --crash-at 17s` (leader killed inside the burst), two runs | 1.92, 2.76 | 3.54, 5.42 | missed |

## On separate machines

All machines were VMs with 4 GiB a core, on a tunnelled network that uses their own cores, without
TLS. Their speeds can differ by up to 2×. **Every figure is one run**, and every answer was checked
and exact. 1,000 machines could not be had: the largest fleet was 557.

### The big job

`./mayfly bench nightly --cluster DIR --platform URL --input-seed 1 --seed 1`, with 5% of invocations
faulty, 4 MB payloads and an ideal of 180 s. Reads are paced. A task reads 1.5 MB for the target's
2.7 GB, so bytes are scaled down about 1,800 times (22.5 GB for 40 TB).

| | 10 machines | 90 | 346 | 557 | 557, with outages (`--seed 2`) |
|---|---|---|---|---|---|
| Commit | `cf7872a` | `c41f154` | `c41f154` | `7c4aea0` | `7c4aea0` |
| Hosts (cores) | 2 (8) | 53 (159) | 309 (415) | 520 (626) | 520, then 468 |
| MinIO nodes (cores) | 4 (8) | 32 (125) | 32 (125) | 32 (125) | 32, then 31 |
| Workers, tasks | 200, 1,000 | 3,000, 15,000 | 3,000, 15,000 | 3,000, 15,000 | 3,000, 15,000 |
| Seconds to manifest | 205.5 | 201.0 | 200.8 | 200.7 | 217.0 |
| Against the ideal (goal: 1.10) | 1.141 | 1.116 | 1.116 | 1.115 | 1.206 |
| Billed time against useful work (goal: 1.10) | 1.043 | 1.033 | 1.056 | 1.036 | 1.138 |
| Wait for a slot's first task, s: mean, p99 | 11.9, 26.6 | 6.5, 16.6 | 3.7, 6.0 | 4.1, 6.9 | 1.4, 2.7 |
| From the scan's end to the last task's, s | 7.9 | 5.7 | 6.6 | 7.2 | 7.8 |
| Faults fired mid-task, leases lost | 10, 8 | 161, 105 | 166, 112 | 155, 104 | 163, 414 |
| Grants a task, split pieces counted as tasks | 1.008 | 1.006 | 1.023 | 1.006 | 1.023 |
| Storage reads, writes | 5,004, 2,961 | 52,049, 39,510 | 50,703, 37,821 | 51,613, 40,154 | 52,773, 38,287 |
| Dollars at AWS's prices | 1.27 | 18.81 | 19.22 | 18.87 | 20.70 |
| Leader's process, cores: mean, peak | 0.2, 1.3 | 0.5, 3.1 | 0.5, 2.2 | 0.7, 3.0 | 0.7 for the two that led, 3.5 |
| Leader's process, most MiB resident | 281 | 627 | 755 | 617 | 830 |
| Log append, mean ms | 5.6 | 4.1 | 4.6 | 4.2 | 3.4 |
| Heartbeat reply p99, ms, at most | 50 | 25 | 50 | 25 | 10 |
| A storage machine, cores: mean, peak | 0.2, 2.0 | 0.5, 3.1 | 0.5, 3.6 | 0.6, 3.4 | 0.6, 3.9 |

- The large fleets had three schedulers (1 GB heap) and the platform on 4 cores each, and the client on 8.
  MinIO had erasure sets of 8 with 2 parity. The 10 had schedulers on 2 cores, and the platform
  beside the client on 4. The hosts of the 10 and the 90 had `--starts-at-once` set to their cores.
- Cores are sampled every 2 s, and a machine's include its tunnels. Of the 557, 28 storage machines were sampled. With outages, the log and heartbeat
  figures are the second leader's.
- The large runs followed others on the same store. Workers always started cold.

The 20.7 s over the ideal on 557 machines:

| Part | Seconds | Bound by |
|---|---|---|
| Listing, planning and submitting 15,000 tasks | 1.9 | The client and the store's listing |
| Until a slot has its first task, mean | 4.1 | The hosts, most with one core and about 6 workers. In the next run it was 1.4, and the first tasks took 2.5 s longer |
| Tasks beyond their paced time: the payload, first reads, last writes, work lost to faults | 4.3 | Partly the one payload object, which only 8 of the store's nodes hold |
| Slots idle after faults and at the scan's end | 3.0 | The scheduler |
| The merge, the last stage and the manifest | 7.3 | The store, which takes about 26,000 reads in that time |

| Outage | At, s | What it cost |
|---|---|---|
| 52 hosts cut off for good | about 70 | About 300 leases expired. The fleet was full again by 98 s, once the platform had dropped those hosts |
| The leader killed, with all workers busy | 93 | 2.1 s without a commit. No committed task ran again |
| A storage machine destroyed | about 124 | Tasks that needed it stood still for up to 26 s, until MinIO gave up on it. None was ended as stuck; one failed to fetch its task and was retried |

The same outages, with the storage machine cut off, gave 1.192 (billed 1.124) on 346 machines.

### The storm, 3,000 real workers

`./mayfly bench storm --cluster DIR --platform URL --scenarios NAME`, with 4 MB payloads. The goal for
the ratio is 1.25.

| Machines | Scenario | Floor p99, s | Running p99, s | Ratio | Grants a task | Leases lost | Heartbeat p99 | All back, s |
|---|---|---|---|---|---|---|---|---|
| 557 | One payload | 6.49 | 7.34 | 1.13 | 1.000 | 0 | under 50 ms | |
| 557 | A payload each | 4.01 | 4.22 | 1.05 | 1.000 | 0 | under 25 ms | |
| 556 | Leader killed, with a storage machine gone | 8.28 | 7.45 | | | 0 | | 3.26 |
| 76 | One payload | 8.84 | 13.35 | 1.51 | 1.000 | 0 | under 50 ms | |
| 76 | A payload each | 8.85 | 12.18 | 1.38 | 1.000 | 0 | under 25 ms | |
| 76 | 60 slow downloaders, counted apart (last at 25.5 s; floor 21.8 s) | 8.56 | 11.88 | 1.39 | 1.000 | 0 | under 25 ms | |
| 76 | Leader killed | 8.91 | 13.62 | | 1.000 | 0 | | 1.50 |
| 76 | Every connection cut | 8.81 | 12.92 | | 1.000 | 0 | | 0.85 |

The 557 are the fleet above, at `7c4aea0` and with default host settings. The 76 ran a commit before 0.1.0, with 12
MinIO nodes, about 51 workers on each 2-core host, and `--starts-at-once 2`. No task restarted in any.
