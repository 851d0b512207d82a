# One connection is slower than the link

## Problem

One connection to S3 reads about 55 MiB/s at the median (Durner et al., VLDB 2023), and a function's link
carries 75. A text file was read with one request, so the real 40 TB job would have taken a third longer than
any benchmark showed. The stand-in had no such limit.

The usual cure is many short ranges at once. But 3,000 workers share 5,500 reads a second, so each request
must carry at least 43 MB, and a worker's window is 64 MiB.

## Options

Only the last was built. The other figures are arithmetic.

| Option | |
|---|---|
| Ranges of 8 MB, several at once | 29,000 requests a second |
| Two whole requests of 53 MB side by side | The second must be held whole, which nearly fills the window |
| Two readers in each task, on different parts of its range | A checkpoint would need two positions, and gzip can't be entered midway |
| **The next request gets two slices for every three of one that is behind** | The first then needs three fifths of the link, or 45 MiB/s. At most two fifths of a request wait in memory |

A request is 32 MiB, or longer where the budget needs that: 67 MB on 3,000 workers.

## Result

`bench full-size --workers 4 --size 16GB --file-size 2.7GB --as-fleet 3000 --faults 0% --seed 1` gives four
workers the big job's share of the request rate. Both runs went at once, on 12 cores kept for them, while the
machine's load was about 130. The links need 51.9 s.

| | The scan, for each slot | Of the link | Reads | Refused |
|---|---|---|---|---|
| 55 MiB/s for each connection | 52.5 s | 98.8% | 262 | 0 |
| `--connection-mib 0` | 52.2 s | 99.4% | 266 | 0 |

The scan's time includes its start and its last write. Its reads would be 3,700 a second on 3,000 workers.
Three workers on busy cores took 36.6 s with the limit and 36.7 s without, against 34.6.

## What is not known

Every connection of the stand-in has the same speed, and real ones vary. By arithmetic, a first request that is
slower than 45 MiB/s leaves part of the link idle. A third connection would help there, and was not tried.

At first `full-size` ignored `--connection-mib` for its input, so such a comparison would have timed the
limit twice.
