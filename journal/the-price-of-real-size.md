# What the real size cost the short jobs, and how it was won back

## Problem

The work for 40 TB was meant to leave the warm 3 GB join and the one-task job no slower. Each change was
timed against its own parent, if at all, and most looked free. Timed together against `1a8a18c` they were
not. These runs alternated old and new on a quiet 32-core machine, with seeds 1, 2 and 3. The join is
`taskset -c 0-15 ./mayfly bench join --api java,sql`, and a warm figure is the median of three rounds.

| Seconds | `1a8a18c` | `ff2ca8a`, and `a9fe4cb` for the last two rows |
|---|---|---|
| SQL, warm | 1.31, 1.26, 1.23 | 1.52, 1.42, 1.52 |
| Java, warm | 1.32, 1.32, 1.31 | 1.66, 1.46, 1.61 |
| SQL, from no workers | 3.70, 3.80, 3.68 | 4.13, 4.28, 4.47 |
| Java, from no workers | 4.32, 3.64, 3.43 | 4.26, 4.11, 4.47 |
| SQL with `--passes 10`, warm, one run | 9.79, 9.91, 9.08 | 13.19, 10.65, 10.01 |
| `bench small`, the median of 30 one-task jobs | 0.118, 0.114, 0.114 | 0.116, 0.129, 0.133 |

None of that work could be taken out. Reading ahead lifts small files and Parquet from 11-157 Mbit/s to
about 600, the marker is needed for safety, and planning from measured sizes gave this on
`./mayfly bench full-size` (32 workers, 448 GB, an ideal of 179.3 s):

| | `0c636fc`, with plans fixed at submit | `9bdf001` |
|---|---|---|
| Seconds to manifest | 220.8, 219.3, 217.4 | 195.9, 191.1, 187.8 |
| After the scan, s | 22.3, 26.5, 23.8 | 3.9, 4.2, 2.9 |
| Requests besides input | 133,766, 127,457, 132,718 | 3,581, 2,571, 2,571 |
| GB written | 13.2, 11.9, 12.0 | 3.3, 3.2, 3.2 |
| Dollars | 0.300, 0.297, 0.296 | 0.213, 0.208, 0.205 |
| CPU-seconds that other guests took | 226, 1,447, 880 | 742, 637, 142 |

## Where the time went

The warm join is bound by CPU alone: workers, store and schedulers together use about as many CPU-seconds
as 16 cores have in its time. So the figures below are CPU time. They come from async-profiler, `/proc`
and small loops around one class, mostly with 4 workers on a quarter of the data. The machine was shared,
at a load of 40 to 150, and the same loop varied by a half from one second to the next.

| Share of the workers' CPU in a job's first warm rounds | Cause | Change | Before | After |
|---|---|---|---|---|
| Collections, 12% | The heap started at 128 MB. The serial collector grows the old generation as it promotes, but the young one only after a full collection, so eden stayed at 26 MB. Each job copied 170 MB of tables into pages that had never been touched, at 2.5 µs a page | The heap starts at its full size | 650 ms and 180,000 page faults a job | 10 to 150 ms, and few faults after the second job |
| CSV, 21% | Each field's end was found only after the last one's, and each number went through three calls | `PlainRecords` lists all punctuation first, and whole numbers are read a column at a time | 95 to 105 ns a row | 40 to 65 |
| Key lookups, 13% | Comparing keys cost a cache miss for each column | `KeyPacking` gives small keys hashes that can't collide | 28 ns a row in 2.5 million rows, and 43 in 12 million | 15 and 14 |
| Accumulators and marks of change, 6% | Two more random writes a row | A sum that is not zero needs no flag, and a table that was never saved needs no marks | | Not timed alone |
| Writing CSV, 4% | A division for each digit | Eight digits at a time | | Not timed alone |

A row of 75 bytes now costs a scanning worker about 60 ns on the socket and in two more copies, 50 ns to
parse and 35 ns to aggregate. The floor is about 60 ns in all: one copy out of the kernel at 15 GB/s is 5,
the parser's 250 or so instructions are 25, and three cache misses that overlap are about 25. That floor is an
estimate. The socket is furthest from it, and over half of its cost is the kernel's.

The one-task job is a chain of log rounds and small requests, all in code that runs a few times for each job.
The schedulers spent 450 ms of CPU on each of the first 30 jobs, much of it in the interpreter.

| Servers' compiler, one run each under load | Median of 30 jobs, ms |
|---|---|
| Default, three runs | 187, 184, 154 |
| C1 only | 151 |
| C1 only, with a tenth of the thresholds | 135 |
| **Both compilers, and C1 after 20 calls** (this run also lowered the threshold for loops) | 142 |

A scheduler needs C2 for a wide job, so it keeps both. The [marker](log-and-bucket.md#cost) also lost one
of its rounds of the log.

## Result

The release and `a88456b` ran `bench join --api sql --scale 0.25` at the same moment on the same four cores
of the shared machine, once for each case. So only their ratios mean anything.

| | `1a8a18c` | `a88456b` |
|---|---|---|
| Warm, the median of five rounds, s | 4.08 | 3.57 |
| From no workers, s | 15.9 | 16.8 |
| Workers' CPU-seconds in those six jobs | 44.4 | 36.4 |
| With `--passes 10`, warm, s | 23.5 | 20.5 |
| The same from no workers, s | 38.1 | 35.5 |
| Workers' CPU-seconds in those two jobs | 91.6 | 77.4 |

The warm and the long jobs are about an eighth faster than the release. The short job from no workers is
still slower. The one-task job was level with it in one such pair, at a load of over 100 that makes the
figure worth little. [The second release's figures](figures-of-the-second-release.md#against-earlier-versions) have the
runs on a quiet machine.

## What did not help

- **The first guesses** were the planning task, which this job does not have, and a fresh worker for each
  Java job, which it does not get. The next was the read-ahead's extra copy. That is under 2% of the
  samples, so its buffers are still not parsed in place.
- **Writing the punctuation's bits as bytes.** C2 vectorizes the search only if it writes longs: 0.3 ns a
  word against 2. A second loop that narrowed them was quick, but doubled the time to compile the method.
- **Vectorizing the digits.** Collecting the fields into words cost what the arithmetic saved.
- **Transparent huge pages.** On a machine that keeps its memory, they took the join from no workers from
  4.7 to 4.3 s and left the warm one alike. On a VM that gives free memory back to its host, first touching
  400 MB took 1.4 s against 0.25, and each cold worker used 0.75 s more. They are off.
- **Compiler thresholds for workers.** A cold worker's 3 s of CPU are about 0.85 in C2, 0.3 in C1, 0.35 in
  page faults, 0.7 of real work, and the rest starting and running slow code. C2 compiles most loops twice,
  once to replace the running call and once for later calls, and the cache's profiles make it do so
  whatever the thresholds say. Rarer checks on loops stopped that, but the flags that went with them compiled
  start-up code, and the sum was within the noise. So were less inlining, less unrolling, and no profiles.

## Left

A scan still does not read into the next task. A slot has one long scan task, so that would save one
latency in each stage, and it was not measured. Rows with a quote still take the slower tokenizer.
