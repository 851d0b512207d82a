# What tables and types cost the old jobs

Tables, nested values and seven more types all touch the scan. One pair of runs on a loaded machine had made the join look 13 to 25% slower than on 0.4.0. So 0.4.0 (`b7ee2bd9`) and the new code
took turns on an idle machine of 32 cores, three times each. All figures are seconds.

| | New commit | 0.4.0 | New |
|---|---|---|---|
| `bench full-size --workers 16 --size 32GB` | `d77c8ff2` | 33.0, 32.0, 34.9 | 33.1, 33.0, 33.8 |
| `mayfly sql` of one task, from its launch | `d77c8ff2` | 0.72, 0.66, 0.72 | 0.73, 0.75, 0.75 |
| `mayfly status` | `d77c8ff2` | 0.42, 0.38, 0.41 | 0.47, 0.47, 0.46 |
| `bench join`, CSV, warm | `0f6e8c10` | 1.12, 1.06, 1.01 | 1.13, 1.04, 1.03 |
| The same from no workers | `0f6e8c10` | 4.62, 3.08, 2.94 | 3.46, 3.30, 3.08 |
| `bench join`, Parquet, warm | `0f6e8c10` | 0.89, 0.81, 0.77 | 0.85, 0.82, 0.80 |
| The same from no workers | `0f6e8c10` | 2.44, 2.14, 2.17 | 2.33, 2.18, 2.27 |

The host was busy during the join's first pair. In the other two, warm jobs differ by under 4%, and cold ones are 2 to 7% slower. So the large gap was the load's.

Each command takes about 50 ms longer, even `--version`. It is not that classes miss the start-up cache, since fewer do than before. The command now has 88 JARs where it had 73, and more
subcommands, but neither has been shown to be the cause.
