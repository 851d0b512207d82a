# The runs of 0.3.0

These are the runs behind the manual's figures, with what their timelines showed. [The starting point](the-starting-point.md)
has the same for 0.2.0. Each had 5% faults and default settings unless it says otherwise, and every answer was exact.

## Forty terabytes

Commit `f0c24324` ran twice on 3,000 workers, with 220 hosts and 32 MinIO nodes of 8 cores each. The ideal is 170.8 s, and the
aims were 196 s and $19. **Both were missed.**

| | 0.2.0 | First run | Second run |
|---|---|---|---|
| Seconds to the manifest | 254.1 | 212.5 | 214.5 |
| Dollars | 20.84 | 20.50 | 20.35 |
| MB to and from the store, for each worker | 114 | 138 | 112 |
| Requests besides input, for each worker | 25 | 41 | 33 |
| Seconds to plan and submit | | 2.5 | 1.8 |
| Seconds from the submit until the last slot had a task | 11 | 3.0 | 2.5 |
| Seconds from the submit to the scan's end | 217 | 207.7 | 205.5 |

The busiest second had 5,267 reads of input and 496 writes, which is within S3's rates. The leader used 1.5 cores on average.

The start and the reading back were no longer the gap. The scan was 98% done at 180 s, and then took 26 s more.

- The store did not give 2.7 GB/s each way, as the model had assumed. It gave 2.4 to 2.7 GB/s for reads and writes together, on
  3 of each node's 8 cores. 0.2.0 had never asked for both at once, so its run could not show that.
- The last writes queued for up to 12.8 s, so the main tasks finished between 174 and 192 s.
- Slots that came free were filled with 2,300 to 2,600 pieces cut from other tasks. Each piece then queued for a write of its own.
- In the first run about 140 workers were wrongly given up between 9 and 13 s. Grants took that for the job's rate of losses,
  and the job made 22,167 checkpoints.

[A full store](a-full-store.md) has the changes that followed. There was no budget to run 40 TB with them.

The run with outages was begun on the same fleet, but its result was lost, and so were the timelines of all three. The figures above
were taken from them before that. [Smaller fleets](machines-that-fail.md#on-fleets) then ran the same outages.

## An eighth of that

5 TB on 375 workers, 28 hosts and 4 MinIO nodes took 192.8 s and $2.44 with the first design. Commit `3db9c632`, with the changes
for a full store, took 193.2 s and $2.44. It moved 109 MB for each worker, against 116, and made 50 requests, against 45.

I had taken this fleet for the big job at an eighth of its price, and it is not. One erasure set of four nodes kept up
with this load, while eight sets did not keep up with eight times as much. `--shared-rate` on one machine, at 1.20 times the ideal, was the better forecast of 1.25.

## 256 workers

These had 24 hosts and 32 store nodes of 4 cores. The wide rows had 40 hosts. Each is one run, made before the 40 TB runs.

| Input | Seconds | Aim | 0.2.0 |
|---|---|---|---|
| 114 GB, as the fleet's first job | 20.3, or 14.6 over the ideal | 7 over | 16.9 and 17.4 |
| 114 GB again | 12.6, or 6.9 over | 7 over | |
| 448 GB | 31.1, or 8.7 over | 7 over | 41.5 |
| 906 GB, `--shape large-join` | 78.8, or 1.60 times the ideal | 1.3 | 108.2 |
| 1.18 TB of wide rows in gzip | 127.4, or 0.71 times | 1.12 | |
| 30.9 TB of wide Parquet in 255,206 files | 229.9, or 1.28 times | 1.12 | |

The join lost 7 s to dead workers in the tiny stages that find hot keys, and 11 s to a level of mergers and the join itself. Its build
side also waited 3.3 s for four merges that only saved requests. A stage no longer waits for those, but the run was not repeated.
The Parquet scan was bound by the request rate, and listing and planning its files took 8.3 s.

## One machine

These had 32 workers on a machine that ran nothing else, with seeds 1, 2 and 3.

| Run | Seconds | Median against the ideal | Aim |
|---|---|---|---|
| The slow store, with the first design | 201.4, 193.4, 190.9 | 1.132 | 1.12 |
| One shared rate, likewise. The first run's host was busy | 225.9, 204.2, 204.4 | 1.197 | 1.20 |
| The slow store, 0.2.0 | 280.1, 277.7, 277.8 | 1.627 | |
| The slow store, `3db9c632`, alternately with it | 195.0, 195.6, 194.5 | 1.142 | 1.12 |
| 448 GB with `--profile aws` alone, 0.2.0 | 193.1, 186.4, 188.3 | 1.050 | |
| The same with the first design, alternately with it | 191.1, 186.6, 186.2 | 1.041 | 1.04 |

0.2.0 had taken 2.09 times the ideal on the slow store in an earlier run. On the quiet machine it failed no attempt, and took 1.63.
So the gain there is 30%, and not the 45% that I first counted.

With a quick store the two versions can't be told apart in time. The new one used 11% less CPU, but made 106 requests for each worker
against 79, and cost 1.083 times the ideal against 1.063. Few workers make more requests each: the slow store had 106 to 138.

## Short jobs

Commit `3db9c632` ran alternately with 0.2.0 and with [the baseline](baseline.md), with seeds 1 to 3. A warm figure is the median of three rounds,
or of 30 jobs. The machine's own host was busy in the third run of 0.2.0, and in the second and third beside it.

| Seconds | The older commit | `3db9c632` |
|---|---|---|
| 3 GB in SQL, warm, against 0.2.0 | 1.38, 1.27, 1.38 | 1.27, 1.18, 1.38 |
| The same from no workers | 3.97, 3.78, 4.66 | 4.23, 3.87, 5.73 |
| 3 GB in Java, warm, against 0.2.0 | 1.26, 1.22, 1.44 | 1.31, 1.25, 1.53 |
| One task, warm | 0.099, 0.107, 0.108 | 0.115, 0.127, 0.122 |
| One task with its own code | 0.242, 0.233, 0.264 | 0.264, 0.310, 0.267 |
| 3 GB in Java, warm, against the baseline | 1.45, 1.50, 1.37 | 1.40, 1.43, 1.47 |
| The same from no workers | 4.86, 4.05, 4.15 | 4.18, 4.45, 4.05 |

**A job of one task was not to get slower, and it did,** by about 15 ms. The gap [had been up to 90 ms](a-short-jobs-fixed-cost.md#warm-jobs).
A submit and a publication now make more requests to check an output's path, but I did not trace what is left.

## What flushing might have slowed

0.2.0 and the first design ran side by side on machines of 8 cores. The runs are too few to show a difference of a few per cent.

| Seconds | 0.2.0 | Early merges |
|---|---|---|
| 40% faults, three seeds | 114.6, 93.2, 95.6 | 101.0, 93.9, 94.0 |
| `--shape distinct`, three seeds. The last new run lost a worker | 83.2, 76.4, 75.9 | 82.2, 74.5, 80.5 |
| Two slots, two runs | 116.0, 86.5 | 99.5, 87.4 |
| 3 GB on two workers: distinct counts | 24.9, 24.7 | 24.3 |
| Medians | 49.2, 50.4 | 53.8 |
| `string_agg` | 46.6, 46.5 | 45.9 |
| Text keys | 20.6, 20.7 | 21.3 |

Medians were 8% slower in their one run, and I did not trace that. A job of 25 minutes across three lives took 1,518.8 s, or 1.012 times
its ideal, where 0.2.0's manual has 1.017.

One test did find a cost. With lives of 12 s, a slow scan that read 256 MB ahead during each save read four times its input. It now reads
ahead at most a quarter of what it has delivered.
