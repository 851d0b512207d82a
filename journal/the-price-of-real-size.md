# What the real size cost the short jobs

## Problem

The work for 40 TB was meant to leave the warm 3 GB join and the one-task job no slower. Each change was
timed against its own parent, if at all, and most looked free. Timed together against `1a8a18c` they are
not.

All runs here alternate old and new on a quiet 32-core machine, with seeds 1, 2 and 3.

## The gain

`./mayfly bench full-size`: 32 workers, 448 GB, an ideal of 179.3 s. `0c636fc` is the last commit with
plans fixed at submit.

| | `0c636fc` | `9bdf001` |
|---|---|---|
| Seconds to manifest | 220.8, 219.3, 217.4 | 195.9, 191.1, 187.8 |
| After the scan, s | 22.3, 26.5, 23.8 | 3.9, 4.2, 2.9 |
| Requests besides input | 133,766, 127,457, 132,718 | 3,581, 2,571, 2,571 |
| GB written | 13.2, 11.9, 12.0 | 3.3, 3.2, 3.2 |
| Dollars | 0.300, 0.297, 0.296 | 0.213, 0.208, 0.205 |
| CPU-seconds that other guests took | 226, 1,447, 880 | 742, 637, 142 |

Seeds 2 and 3 drew the same fault and made the same grants, yet differ by 3.3 s. So the host's other
guests probably move this figure by about 0.02 of the ideal.

## The loss

`taskset -c 0-15 ./mayfly bench join --api java,sql`. A warm figure is the median of three runs.

| Seconds | `1a8a18c` | `ff2ca8a` |
|---|---|---|
| SQL, warm | 1.31, 1.26, 1.23 | 1.52, 1.42, 1.52 |
| Java, warm | 1.32, 1.32, 1.31 | 1.66, 1.46, 1.61 |
| SQL, from no workers | 3.70, 3.80, 3.68 | 4.13, 4.28, 4.47 |
| Java, from no workers | 4.32, 3.64, 3.43 | 4.26, 4.11, 4.47 |

| Seconds | `1a8a18c` | `a9fe4cb` |
|---|---|---|
| SQL with `--passes 10`, warm, one run | 9.79, 9.91, 9.08 | 13.19, 10.65, 10.01 |
| The same from no workers | 12.31, 12.67, 14.07 | 16.47, 15.03, 14.62 |
| `bench small`, the median of 30 one-task jobs | 0.118, 0.114, 0.114 | 0.116, 0.129, 0.133 |

The gap grows with the input, so it is not only a fixed cost.

The first guess was the new planning task, and it was wrong: the 3 GB job has none, and both versions
make 38 grants. The second was the fresh worker for each Java job, but this job has no code of its own
and shares warm workers.

Both versions were then profiled side by side, on a quarter of the data and a busy machine. No one
place stands out:

| Part | Size |
|---|---|
| Reading ahead copies each byte once more, and hands each 256 KB from one thread to another | About 4% of the samples, without the switches between threads |
| Garbage collection | 278 young collections in 22 s against 197, and 2.9 s of pauses against 2.2 |
| The last stage | 0.30 to 0.54 s a task against 0.24 to 0.42; the cause was not found |
| The marker that is written before a job reports success | 21 ms, measured on one-task jobs |

With 4 workers and cores to spare, the gap was 0.03 to 0.09 s in most rounds. It is 0.26 s when 16 workers
share 16 cores with the store and the schedulers, which suggests that much of it is CPU time on other
threads.

## Choice

Nothing was taken out. Reading ahead is what lifts small files and Parquet from 11-157 Mbit/s to about
600 at S3's latency, where a worker's core is mostly idle. The marker is needed for safety. The next thing
to try is to let the CSV reader parse the read-ahead's buffers in place.
