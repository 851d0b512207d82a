# Where 16 cold workers' time goes

## The problem

On the next night a worker of 0.6.0 compiled for 2.5 s and collected for 0.6 s, and links were not full for the first 12 s.
The same share of work on one machine took 32.9 s against a limit of 24.4, and the goal was 28. The guess was that cutting
a cold worker's compiling would close much of that. **It would not, nothing that was tried cut it, and the goal is missed.**

```sh
MAYFLY_BENCH_TLS=false ./mayfly bench full-size --workers 16 --size 30.5GB --file-size 1.9GB --seed 2
```

The two builds ran alternately on a machine of 32 virtual cores that ran nothing else. But its host was busy: those cores
waited for the host's for 95 to 526 s in each run. Every answer was exact.

| Seconds, by seed | 1 | 2 | 3 |
|---|---|---|---|
| 0.6.0 | 37.8 | 35.1 | 32.5 |
| With accounts, and the new end of a stage and the new commit | 35.8 | 33.8 | 35.8 |

The difference is within the noise. Seed 1 had a worker that was cut off in silence, and the others a duplicate.

## The table

This is the new build with seed 2, which took 33.8 s, or 1.38 times the limit. The limit is the clicks' bytes over 16 links of
625 Mbit/s.

| Seconds from the submit | Began | Half done | 90% | Last |
|---|---|---|---|---|
| Workers have a task | 0.6 | 0.8 | 1.4 | 1.7 |
| The scan of the accounts | 0.6 | 1.6 | 1.6 | 1.6 |
| The scan of the clicks | 0.8 | 26.8 | 28.4 | 28.6 |
| Early merges | 24.2 | 26.4 | 26.5 | 26.5 |
| Planning the rest | 28.6 | 28.8 | 28.8 | 28.8 |
| The join and the write | 28.8 | 30.4 | 30.6 | 30.9 |
| Published | | | | 31.7 |

| 16 slots, until the scan's 90% | Share | Seconds a slot |
|---|---|---|
| Computing | 34.5% | 9.80 |
| Compiling | 6.5% | 1.86 |
| Collecting | 0.7% | 0.21 |
| Restoring | 0.2% | 0.05 |
| Waiting for reads | 32.7% | 9.30 |
| Writing | 0.5% | 0.15 |
| Waiting for the log | 0.5% | 0.14 |
| Waiting for a core | 15.8% | 4.50 |
| With no task | 8.4% | 2.39 |

Meanwhile the links were 86.2% full. The typical read had its first byte in 56 ms, and the slowest 1% took 574. Writes took
143 and 361 ms. The scan's last two tasks had each been given back, while two early merges ran and no slot was free, and had
waited 2.1 s for a slot. The last stage's last task waited 0.6 s longer than usual for its reads.

A sampler of `/proc` gave 169.9 s of computing, 37.7 of compiling and 3.7 of collecting for all workers' whole lives. Their
attempts' accounts have 167.6, 34.4 and 3.7, and 1.7 on other cores.

## Where the time over the limit goes

| Seconds, in seeds 1, 2 and 3 | | What would remove it |
|---|---|---|
| The command starts and plans | 1.8, 2.1, 1.9 | Planning in a warm process |
| A slot has no task: about 1 s at the start, and the rest at the scan's end | 3.0, 2.4, 1.7 | Workers that start during planning, and an even end |
| A slot has a task, and its link is idle or reads something else | 3.2, 1.6, 3.0 | See below |
| From the scan's 90% to the last stage's start | 0.4, 0.4, 0.5 | Planning it before the scan ends |
| The last stage | 2.3, 2.1, 2.9 | It computes for 0.7 s, compiles for 0.3, and waits 0.4 to 0.9 for reads. Readers that start early would hide much of that |
| Publishing | 0.7, 0.8, 1.4 | |
| In all | 11.4, 9.4, 11.4 | |

Only the third row can hold a cold worker's compiling. In seed 2, 0.9 s of it is the other scan, the merges, the last writes
and the log, which leaves at most 0.7 s. The other two seeds had a lost worker or longer waits for a core. A worker has its core free for a third of the scan, and reads ahead while it compiles.
So 28 s needs the first two rows and the last three, and not a faster start of the JVM. Compiling does cost time on a fleet
whose hosts are short of cores, but that is the rig's.

## What was tried

One worker scanned 1.9 GB with TLS, beside another with the usual options at the same moment, on a busy machine. Cells are a
worker's CPU-seconds, with the usual options first.

| Tried | The optimizing compiler | The collector | In all |
|---|---|---|---|
| No inlining between the layers of a read, from the socket through TLS, in four pairs | 2.68, 2.14; 1.80, 1.65; 2.11, 1.99; 1.89, 1.63 | | 14.4, 13.9; 10.5, 10.6; 12.8, 12.9; 12.8, 12.4 |
| The same without TLS, in two pairs | 1.42, 1.39; 1.19, 1.14 | | 11.1, 11.3; 10.0, 10.0 |
| Arrays of over 1 MB made in the old generation | | 0.45, 0.06 | 13.1, 13.2 |
| A young generation of 96 MB | 2.65, 2.24 | 0.64, 0.71 | 14.1, 13.3 |
| Transparent huge pages | | 0.54, 1.32 | 12.3, 13.1 |

- **Less inlining** saves a quarter of a second once, and costs the reading threads 0.1 s for each 1.9 GB. A week's scan would lose.
- **Large arrays in the old generation** remove nearly all collecting, and save nothing. The collector's time was probably that
  of touching fresh pages, which the task then does.
- **A small young generation** may gain 6%, but that is one pair, and its compiler's time differs for no reason. It was
  [rejected before](compiling-for-batches.md) for large tasks.
- **A buffer beneath TLS,** so that a read takes eight records at once and the layers above run less often, left the reading
  threads at 1.8 s for 1 GB. The kernel's calls were not the cost.

None is kept. [The options and the patch](../verify/alternatives/cold-worker/README.md) are among the alternatives.

In a worker's first 4 s, a third of the samples were the compilers', 17% the interpreter's and 17% the kernel's, and no
method stood out. As was found before, only cached machine code or a snapshot of a warm process would change that.
