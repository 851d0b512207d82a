# The task that plans an exchange's readers could run out of memory

**Found by** the model that built [bundles](../bundles.md), by arithmetic.

**How it showed.** A join's readers were planned for 3,000 workers from made-up notes, in a worker's heap of 1.6 GB. These are single runs on four busy cores.

| Shuffle | The join's table | Payloads before | After |
|---|---|---|---|
| 40 TB | 1.6 GB | 447 MB in 3.4 s | 115 MB in 6.4 s |
| 40 TB | 6 GB | Out of memory | 27 MB in 2.7 s, with mergers |
| 60 TB | 1.6 GB | 672 MB in 21 s | 173 MB in 9.0 s |
| 100 TB | 1.6 GB | Not done in 25 s | 32 MB in 5.1 s, with mergers |

**Cause.** Each planned read took 90 bytes, and nothing limited their number.

**Fix.** Payloads are compressed, and a stage has at most 12 million reads. Past that, the planner takes fewer ranges or a level of mergers.

**Test.** `LargeExchangeTest`, which failed without the fix.

**Cost.** Compression takes about 0.6 µs for each read.

**Still open.** The task holds every note, about 12 MB for each TB, so by arithmetic a worker of 2 GB is full at a little over 100 TB. No real job of that size was run.
