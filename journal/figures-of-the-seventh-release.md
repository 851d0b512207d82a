# Measuring 0.7.0 beside 0.6.0

**The problem.** This release moved planning to gateways, changed the commit and the codec of tables, and was tuned on the main job. Nothing that users do may get over 10% slower without a reason,
and nobody had timed the ordinary things. So 0.6.0 (`abe9fb55`) and the new code took turns, three times each, on a machine of 32 cores that ran nothing else.

## The main job

`bench full-size --workers 16 --size 30.5GB --file-size 1.9GB` with seeds 1 to 3 and no TLS, which the benchmark of 0.6.0 lacks. The ideal is 24.4 s, and every answer was exact.

| | 0.6.0 | `a19f787b` |
|---|---|---|
| Seconds from the launch to the manifest. The goal of 28 is missed | 33.1, 31.0, 31.2 | 32.8, 29.5, 29.4 |
| Of those, before the submit | 1.29, 1.45, 1.35 | 1.38, 1.40, 1.53 |
| The workers' CPU-seconds | 223, 164, 179 | 160, 148, 146 |
| Dollars against the ideal | 1.42, 1.31, 1.31 | 1.39, 1.29, 1.27 |

Seed 1 cuts a worker off, and the others duplicate one. The time before the submit has not improved with these 16 files.

With TLS, `78f94127` took 33.7, 31.0 and 30.6 s on the same seeds, of which 1.6, 2.1 and 2.0 s came before the submit. Its product code is that of `a19f787b`.

## The 3 GB join

`bench join` with seeds 1 to 3 and no TLS, in turn with the baseline. Every answer was exact.

| Seconds | `fca5422` | `78f94127` |
|---|---|---|
| On warm workers, the median of three | 1.60, 1.21, 1.23 | 1.04, 1.02, 1.09 |
| From no workers | 3.65, 2.71, 2.89 | 2.85, 2.95, 2.91 |

## Small statements

```sh
verify/small-statements/measure.py ./mayfly --seconds 3 query:60 query:200 query stages insert insert:100 update:4
```

That is through a gateway at S3's latency, and checks every answer. The loads ran in that order from a new cluster, so the first two are mostly compiling.

| | 0.6.0 | `a19f787b` | Goal |
|---|---|---|---|
| The first load, of 60 clients: queries a second | 8.3, 8.8, 8.5 | 11.0, 10.5, 11.5 | |
| The second, of 200: queries a second | 48, 50, 42 | 41, 46, 48 | 300, missed |
| Its median, s | 2.35, 2.16, 2.91 | 3.28, 2.90, 2.53 | |
| Its p95, s | 4.9, 4.9, 5.2 | 6.1, 5.5, 5.4 | 1, missed |
| Its CPU for each query, with compilers, ms | 379, 345, 373 | 600, 536, 523 | 30, missed |
| A lone query's median, s | 0.567, 0.452, 0.441 | 0.123, 0.125, 0.110 | 0.2 |
| Its p95, s | 0.61, 0.77, 0.57 | 0.16, 0.18, 0.16 | |
| A lone join of two groupings, s | 0.74, 0.87, 0.87 | 0.20, 0.20, 0.19 | |
| A lone one-row `INSERT`, s | 0.93, 0.84, 1.78 | 0.56, 0.56, 0.57 | 0.4, missed |
| `INSERT`s a second into one table, from 100 clients | 10.6, 10.6, 10.2 | 22.7, 18.2, 21.9 | 50, missed |
| `UPDATE`s a second of separate partitions | 0.7, 0.7, 1.0 | 2.0, 2.0, 1.9 | 3, missed |

A crowd in a cluster's first seconds is served no faster than before, and its median is 23% worse. The new processes then use about 25 of the 32 cores, where the old ones used 17 and waited for the store.
That the difference is compiling is a guess. [A later load of the same kind](small-data-in-the-log.md#measured) ran at over twice the rate of 0.6.0.

`78f94127` ran `query:60 query:200 query:200 spread:50 spread:100` by itself. Its first crowd of 200 got 49, 50 and 48 queries a second, and its second 126, 122 and 120, with a p95 of 2.3, 3.1 and 2.4 s
and 185 to 196 ms of CPU each. `INSERT`s into 100 tables ran at 38, 36 and 29 a second, against a goal of 100.

## Each feature through each interface

`verify/interfaces/measure.py` ran on a cluster of 16 workers with no limits on links. The small table has 10,000 rows and the large one 10 million, in which three keys have a fifth.
The script has each statement. The new commit is `837a0749`, which lacks the last work on scans, listings and `SHOW`.

Of 72 times, 35 fell by over 10% and 11 rose by over 10%, comparing medians. Their geometric mean is 0.82. The machine's host was busy during the third pair: the new code's cores waited
200 s for it and the old code's 34 s, against 1 to 10 s in the other runs. That run still counts in each median, so it works against the new code.

| Slower by over 10% | Why | What was done |
|---|---|---|
| `mayfly sql "SHOW TABLES"`, by 0.1 to 0.3 s | The command handed it to a gateway, which hands back only jobs. The command then loaded its own planner and began again | From `969d8abd` it keeps `SHOW` and `EXPLAIN` to itself. No quiet machine has timed that |
| A repeat of a key that has committed, by 0.25 s | The same, but nothing in the text shows that it is a repeat | Left. Loading the planner meanwhile would slow every first send, which the gateway has made quicker |
| The first statement after `mayfly up`, by 0.5 to 1 s | By the code, a gateway whose planners are still rehearsing declines it, and the command plans it beside them | Left. The gateway's own first statement fell from 1.2 s to 0.6 |
| The first two scans of a large table, by 0.3 s | Not found. I suspected zstd, but warm scans of zstd and Snappy took the same, 93 to 120 ms against 100 to 184 on four busy cores. Small statements now use fewer workers, so more may be cold | Left. The seven queries after it are at most 10% slower |
| Fetching 10,000 rows in Python, by up to 0.14 s | Not found. It has one sample in each run, and 0.6.0 was as slow in one | Left |
| `up`, a small view, a large refresh, a small `get` and JDBC's columns | Their ranges overlap, and the third pair decides most of them | Nothing |

| Milliseconds | 0.6.0 | `837a0749` | Ratio of medians |
|---|---|---|---|
| command: up | 4563, 3873, 3835 | 4290, 4156, 9054 | **1.11** |
| command: first | 2037, 1702, 1735 | 2572, 2678, 5283 | **1.54** |
| command: insert | 923, 808, 2033 | 699, 619, 1052 | 0.76 |
| command: show | 943, 827, 1654 | 1215, 965, 1641 | **1.29** |
| command: --version | 408, 363, 702 | 394, 377, 640 | 0.97 |
| command: status | 404, 405, 747 | 424, 397, 660 | 1.05 |
| command: jobs | 499, 461, 998 | 489, 510, 728 | 1.02 |
| command: ls | 609, 582, 1064 | 544, 483, 762 | 0.89 |
| command: doctor | 1081, 954, 1753 | 1102, 912, 1482 | 1.02 |
| command: down | 960, 891, 1274 | 855, 866, 926 | 0.90 |
| python: first | 1269, 1145, 1235 | 556, 603, 931 | 0.49 |
| python: sql | 1237, 1306, 1285 | 785, 626, 1062 | 0.61 |
| python: read | 1064, 1129, 1574 | 1160, 977, 1671 | 1.03 |
| python small: make | 1985, 1819, 1879 | 985, 1056, 1448 | 0.56 |
| python small: filter | 262, 183, 208 | 162, 189, 250 | 0.91 |
| python small: limit | 199, 173, 170 | 165, 155, 254 | 0.95 |
| python small: group | 207, 162, 183 | 149, 140, 225 | 0.81 |
| python small: join | 258, 223, 229 | 208, 181, 305 | 0.91 |
| python small: window | 201, 205, 166 | 150, 151, 234 | 0.75 |
| python small: top | 181, 164, 149 | 128, 108, 206 | 0.78 |
| python small: json | 151, 135, 143 | 123, 114, 199 | 0.86 |
| python small: array | 201, 165, 181 | 167, 141, 240 | 0.92 |
| python small: fetch | 385, 248, 263 | 389, 390, 595 | **1.48** |
| python small: ctas | 327, 255, 211 | 193, 174, 316 | 0.76 |
| python small: insert | 305, 231, 222 | 173, 191, 294 | 0.83 |
| python small: view | 358, 271, 271 | 244, 354, 387 | **1.31** |
| python small: update | 563, 1346, 680 | 444, 363, 882 | 0.65 |
| python small: delete | 2180, 592, 1575 | 402, 371, 560 | 0.26 |
| python small: merge | 948, 636, 624 | 541, 456, 669 | 0.85 |
| python small: refresh | 538, 389, 395 | 334, 289, 420 | 0.85 |
| python small: optimize | 459, 319, 316 | 268, 261, 400 | 0.84 |
| python large: make | 5658, 5191, 5197 | 4471, 4797, 7118 | 0.92 |
| python large: filter | 566, 441, 483 | 817, 793, 978 | **1.69** |
| python large: limit | 243, 176, 191 | 165, 156, 213 | 0.86 |
| python large: group | 1575, 776, 812 | 675, 626, 775 | 0.83 |
| python large: join | 1776, 1019, 1126 | 1232, 1221, 1817 | 1.09 |
| python large: window | 1576, 794, 946 | 887, 999, 1159 | 1.06 |
| python large: top | 330, 224, 231 | 207, 212, 303 | 0.92 |
| python large: json | 268, 202, 221 | 194, 211, 255 | 0.95 |
| python large: array | 1468, 1112, 1242 | 1357, 1251, 1800 | 1.09 |
| python large: fetch | 1873, 1490, 1761 | 1537, 1530, 2420 | 0.87 |
| python large: ctas | 2916, 2523, 2715 | 1694, 1434, 1893 | 0.62 |
| python large: insert | 1335, 1337, 1368 | 777, 617, 714 | 0.53 |
| python large: view | 968, 1065, 416 | 414, 366, 504 | 0.43 |
| python large: update | 2333, 3168, 2964 | 1393, 1407, 1978 | 0.47 |
| python large: delete | 4813, 3918, 4539 | 1393, 1362, 1693 | 0.31 |
| python large: merge | 4397, 4558, 4328 | 2204, 1679, 2459 | 0.50 |
| python large: refresh | 357, 349, 962 | 435, 309, 422 | **1.18** |
| python large: optimize | 5412, 5131, 5200 | 910, 763, 1055 | 0.17 |
| command small: join | 1537, 1592, 1577 | 905, 909, 1275 | 0.58 |
| command small: export | 1286, 955, 1018 | 753, 666, 964 | 0.74 |
| command small: get | 629, 728, 599 | 705, 636, 987 | **1.12** |
| command small: put | 845, 866, 812 | 924, 824, 1090 | 1.09 |
| command small: csv | 930, 1055, 876 | 937, 861, 1333 | 1.01 |
| command small: submit | 889, 829, 858 | 770, 787, 1237 | 0.92 |
| command small: load | 1031, 1110, 1465 | 697, 1055, 1042 | 0.94 |
| command small: repeat | 603, 629, 617 | 933, 858, 1270 | **1.51** |
| command small: file | 2399, 3058, 2991 | 1040, 1040, 1333 | 0.35 |
| command large: join | 1910, 1963, 1945 | 1708, 1467, 2316 | 0.88 |
| command large: export | 1672, 1654, 1840 | 1209, 1099, 1670 | 0.72 |
| command large: get | 665, 726, 817 | 738, 684, 1142 | 1.02 |
| command large: put | 1203, 1037, 1032 | 1101, 993, 1501 | 1.06 |
| command large: csv | 1114, 1183, 1101 | 1159, 1066, 1709 | 1.04 |
| command large: submit | 1438, 1424, 1339 | 1456, 1406, 2211 | 1.02 |
| command large: load | 2527, 2528, 2564 | 1999, 1853, 3077 | 0.79 |
| command large: repeat | 673, 605, 595 | 865, 888, 1361 | **1.47** |
| command large: file | 6814, 6047, 7364 | 2593, 2620, 3660 | 0.38 |
| jdbc: small | 113, 104, 161 | 75, 76, 100 | 0.67 |
| jdbc: insert | 185, 168, 250 | 113, 111, 179 | 0.61 |
| jdbc: columns | 64, 58, 101 | 73, 66, 88 | **1.14** |
| jdbc: large | 190, 170, 296 | 187, 191, 222 | 1.01 |
| jdbc: fetch | 2292, 2143, 3389 | 2025, 2128, 2491 | 0.93 |

`file` is a keyed file of a `DELETE`, an `INSERT` and an `UPDATE`, which is now one transaction. The script gives `--cluster` before the subcommand, so neither version of the command has its head start.

That machine had no browser, so all six runs ended before the page and before the digest of their answers. The JDBC part checks its own counts. Three more pairs ran at `66fcda57`, with a million rows on four cores of a machine at a load of 44 to 245.
The five runs that ended gave the same digest, and in one of 0.6.0 the browser's driver found its port taken. Even `--version` varied from 0.35 to 0.88 s there, so these times of the page show only that it has no gross fault.

| Milliseconds until the page shows it | 0.6.0 | `66fcda57` |
|---|---|---|
| The jobs | 164, 402 | 335, 473, 341 |
| A job | 111, 289 | 193, 419, 237 |
| The tables | 165, 421 | 295, 477, 262 |
| A small query's rows | 150, 221 | 154, 228, 156 |
| An `INSERT` | 279, 332 | 310, 344, 215 |
| A large query's rows | 297, 445 | 333, 469, 331 |

## A hundred small merges

`verify/changes/measure.py ./mayfly churn --rows 7 --workers 4` ended in 8 minutes at `969d8abd`, once, on four busy cores. After 100 merges with upkeep the table had DuckDB's rows in 42 files,
and a scan took 1.50 s, or 0.96 times that of the clean table.

## Not measured

TPC-H was not run on this release, beside DuckDB, Trino or 0.6.0. Neither were the page on a quiet machine, the interfaces with TLS or at S3's latency, attached catalogs, `COPY INTO`, or small statements from no workers.
