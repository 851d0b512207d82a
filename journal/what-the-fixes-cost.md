# What the fixes cost

0.4.0 has no work for speed, and its fixes add checks to every submit, put and read. Commit `09289dcb` ran alternately with 0.3.0 (`32af7371`), three times
each, on an AMD EPYC VM of 32 cores that ran nothing else. Every answer was exact. The VM's host was busy during the third pair.

| | 0.3.0 | `09289dcb` |
|---|---|---|
| `bench join --api sql`, warm, s | 0.97, 0.96, 1.00 | 1.17, 1.18, 1.43 |
| The same from no workers, s | 4.6, 5.0, 4.4 | 5.3, 4.8, 6.5 |
| `mayfly sql` of one task, s | 0.66, 0.64, 1.11 | 0.79, 0.87, 0.80 |
| `mayfly put`, s | 0.75, 0.77, 0.94 | 1.12, 1.28, 1.18 |
| `mayfly submit`, s | 1.05, 1.11, 1.32 | 1.27, 1.47, 1.38 |
| `bench full-size --workers 16 --size 32GB --seed 1`: planning and submit, s | 0.99, 1.13, 1.24 | 1.21, 1.19, 1.58 |
| Its workers' CPU, s | 193, 171, 179 | 186, 193, 245 |

A short job takes about 0.2 s longer, and a put about 0.4 s. The runs don't say which fix costs what. The likely ones are the
[stamps](planning-from-one-state.md) around a plan, the [turn](ordering-puts.md) that a put takes in the log, and the [receipt](receipts.md) before a manifest.

The main job's time to its manifest was lost from this comparison, because only the end of each run's output was kept.
