# Where the heavy forms' cycles go

## The problem

Six of the [heavy forms](exchanging-less.md#figures) took 2.6 to 4.8 times their limits. On the fleet, the main job's cold workers were also [short of cores](where-the-time-goes/beside-the-last-release.md#the-answers) for their first 10 s.
So async-profiler sampled four real workers in each form, once, on a very busy machine. These are percentages of the workers' samples.

| Form | Writing Parquet | Compiling | Collecting, nearly all in fresh pages | The form's own work |
|---|---|---|---|---|
| `sort` | 24 | 11 | 10 | Dealing and compressing 16, sorting 11 |
| `by-day` | 23 | 14 | 8 | Dealing and compressing 18 |
| `duplicates` | 30 | 19 | 5 | Scanning three times 15 |
| `sessions` | 8 | 19 | 7 | Two windows 18, sorting 13 |
| `groups` | 6 | 16 | 10 | The first table 24 |
| `distinct-counts` | | 20 | 5 | The tables 33 |
| The main job, on CSV | | 17 | 3 | Receiving 27, parsing 14, the table 16, the rehearsal 4 |

The collector's share was that machine's. On a quiet one whose memory had been used before, it was under 2% of the slots' time.

## What was changed

**The Parquet writer.** Its dictionary hashed a number with one multiplication. The benchmark's ids are multiples of that same constant, so once they were sorted, a page of their times took 427 probes for each value.
That is this data's bad luck, but plain steps can do the same: 2.8 probes for multiples of 65,536, and 13,000 for those of 317,811. A full hash takes 1.2 for them all.
A slot now has some of its hash, values are looked up 64 at a time, and texts, dates, doubles and numbers among nulls are put a page at a time.

These are nanoseconds for a row in a throwaway harness, on other data than the benchmark's. Each is the least of nine rounds, and the old and the new code ran at the same moment. Their files had the same checksums.

| | Before | After |
|---|---|---|
| Nine columns | 301, 432, 434, 306, 316, 428 | 220, 224, 296, 217, 225, 237 |
| 80 columns | 3,077, 4,157, 3,862, 3,022, 3,005, 3,168 | 1,999, 2,087, 2,621, 2,094, 2,124, 2,613 |

**The rehearsal.** Most of what the optimizing compiler did in the main job's scan was for the exchange, which is [rehearsed](smaller-partial-results.md) so that the scan's end is quick. That began within a worker's first second, when its whole host is cold.
It now waits for 40% of the task or 10 million rows. By the profile, that moves about 0.7 CPU-seconds of each worker out of the crowded time. It saves none.

**Loops that were compiled twice.** A loop over a batch was compiled alone, and again into each caller that has a loop. `worker.args` now names those of the scan and the exchange.
Three clusters of two workers ran at the same moment, once:

| Options | The optimizing compiler, s a worker | All of a worker's CPU-seconds |
|---|---|---|
| As before | 0.71 | 8.0 |
| **No inlining of those loops** | 0.62 | 8.1 |
| That, and less unrolling and peeling | 0.51 | 9.0 |

## All three together

The old and the new code ran in turn on a quiet EPYC, with TLS, no faults and seeds 1 to 3. The three jobs ran at once on cores of their own. Every answer was exact. The old code's first run paid for fresh memory, so it does not count.

| | Before | After |
|---|---|---|
| `sort` of 8 GB on 8 workers, s | (46.6), 36.4, 37.4 | 38.9, 35.7, 36.6 |
| Its last stage, slot-seconds | (202), 154, 161 | 153, 148, 150 |
| `duplicates` of 6 GB on 8 workers, s | (31.6), 24.5, 24.8 | 25.1, 25.6, 24.1 |
| Its last stage, slot-seconds | (123), 91, 95 | 95, 89, 90 |
| The main job of 24.7 GB, with 13 workers and their cluster on 12 cores, s | (35.0), 32.8, 32.6 | 32.8, 32.3, 32.7 |
| Its compiling until the scan's 90%, s a slot | (1.45), 1.29, 1.23 | 1.08, 1.08, 1.10 |

**So only the compiling fell by more than the noise, and no job's time did.** The stages that write gained 2 to 6% with the same seed, far less than the first profile promised.
The main job's scan was within 2 s of its links' limit either way, so this rig was not short enough of cores to judge the later rehearsal.

## Figures

`bench full-size --form NAME --workers 8 --size SIZE` ran on commit 3b5401be with TLS, 5% faults and seeds 1 to 3, from the command's launch and with cold workers. Each form had 10 cores of a quiet EPYC, beside up to two others.
Every answer was exact. With seed 1 a worker was cut off, and the machine's cores waited 131 s in all for its host's, against 15 and 7. Seeds 2 and 3 drew a duplicate.

| Form | Size as CSV | Limit, s | Seconds | Times the limit | Times the limit [before](exchanging-less.md#figures) |
|---|---|---|---|---|---|
| `union` | 60 GB | 8.3 | 18.7, 14.7, 14.5 | 2.2, 1.8, 1.7 | 1.8 to 2.4 |
| `outer-join` | 50 GB | 9.9 | 21.6, 14.7, 15.4 | 2.2, 1.5, 1.6 | 1.7 to 2.3 |
| `duplicates` | 6 GB | 10.7 | 35.2, 26.7, 27.3 | 3.3, 2.5, 2.5 | 2.6 to 3.1 |
| `by-day` | 8 GB | 9.5 | 30.2, 26.9, 27.0 | 3.2, 2.8, 2.8 | 2.9 |
| `distinct-counts` | 16 GB | 6.6 | 19.4, 19.7, 17.5 | 3.0, 3.0, 2.7 | 3.3 to 3.7 |
| `sessions` | 16 GB | 9.6 | 41.1, 31.8, 30.1 | 4.3, 3.3, 3.2 | 3.5 to 4.5 |
| `groups` | 32 GB | 5.9 | 24.1, 22.2, 19.8 | 4.1, 3.7, 3.3 | 4.2 to 4.7 |
| `sort` | 8 GB | 8.6 | 43.9, 40.1, 39.5 | 5.1, 4.7, 4.6 | 4.1 to 4.8 |

**Only `union` and `outer-join` are within twice the limit, and not when a worker is lost.** The last column is from another day and machine, so the differences are no measure of these changes.
`sort` took about 4 s longer than in the runs above, which had no faults, an earlier commit and other neighbours. No run has told those apart.

## What failed, or was not built

| | |
|---|---|
| Gathering texts in two passes, so that their misses overlap | 77, 90 and 99 ns a row before, and 110, 63 and 96 after. Taken out |
| One task for several readers' ranges, so that each upload runs beside the next range | Not built. `sort`'s last stage has 16 tasks a slot, and waits for its uploads for 22% of its time. This could save about 3 s of 36, but a lost worker would lose more, and checkpoints would fall inside sorts |
| Planning a lone sort with all the memory that it gets | Not built. It would halve those tasks, and leave no slack before a spill |
| Sending a file's parts side by side | Not built. By arithmetic it saves under 1 s of `groups` |

## What stands in the way of twice the limit

`sort` may take 17 s. In its quickest run, a slot computed for 17.9 s, which is twice DuckDB's time by itself, and no method has a tenth of that. It also waited 4.6 s for uploads and 2.8 s for a core, compiled for 2.4 s,
waited 1.7 s for reads and had no task for 2.7 s. Another 2.5 s lay before the submit and after the last task.
