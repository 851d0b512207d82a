# What the fixes cost

0.4.0 has no work for speed, and its fixes add checks to every submit, put and read. Two of its commits ran alternately with 0.3.0 (`32af7371`), three times
each, on an AMD EPYC VM of 32 cores that ran nothing else. Every answer was exact.

| | 0.3.0 | `9864a06f` |
|---|---|---|
| `bench full-size --workers 16 --size 32GB --seed 1`, to the manifest, s. The ideal is 25.6 | 35.2, 32.6, 36.0 | 32.6, 35.6, 33.7 |
| Its planning and submit, s | 1.04, 1.01, 1.24 | 1.11, 1.26, 1.14 |
| Its workers' CPU, s | 207, 159, 186 | 186, 184, 198 |
| `mayfly sql` of one task, s | 0.63, 0.65, 0.65 | 0.72, 0.89, 0.68 |
| A job of one task with its own code, median, s | 0.25, 0.25, 0.29 | 0.34, 0.35, 0.38 |
| `mayfly put`, s | 0.65, 0.64, 0.74 | 1.04, 1.10, 1.06 |
| `mayfly submit`, s | 1.03, 1.05, 1.13 | 1.10, 1.21, 1.17 |
| `mayfly doctor`, s | 1.28, 1.25, 1.43 | 1.70, 1.90, 1.86 |

The main job takes the same time within the spread of its runs. A short job takes about 0.1 s longer, and a put about 0.4 s. The runs don't say which fix costs what. The likely ones are the
[stamps](planning-from-one-state.md) around a plan, the [turn](ordering-puts.md) that a put takes in the log, and the [receipt](receipts.md) before a manifest.

## An earlier comparison

The VM's host was busy during the third pair. The main job's time to its manifest was lost, because only the end of each run's output was kept.

| | 0.3.0 | `09289dcb` |
|---|---|---|
| `bench join --api sql`, warm, s | 0.97, 0.96, 1.00 | 1.17, 1.18, 1.43 |
| The same from no workers, s | 4.6, 5.0, 4.4 | 5.3, 4.8, 6.5 |
| `mayfly sql` of one task, s | 0.66, 0.64, 1.11 | 0.79, 0.87, 0.80 |
| `mayfly put`, s | 0.75, 0.77, 0.94 | 1.12, 1.28, 1.18 |
| `mayfly submit`, s | 1.05, 1.11, 1.32 | 1.27, 1.47, 1.38 |
| `bench full-size --workers 16 --size 32GB --seed 1`: planning and submit, s | 0.99, 1.13, 1.24 | 1.21, 1.19, 1.58 |
| Its workers' CPU, s | 193, 171, 179 | 186, 193, 245 |
