# One task for each slot

The saved table below was later replaced by [checkpoints that pass their groups on](early-merges.md).

## Problem

A scan was cut into tasks of 2 GB, and each wrote its own partial totals: 48 MB a task, 1 TB for the
big job, and a segment for each of 17,778 tasks. The table was also emptied at every checkpoint and at
a million groups. A worker meets the same 5.6 million groups again and again, so nearly all of that
was repetition.

## Options

| Option | |
|---|---|
| A lease that takes on more input | A new record, a new case in every failover, and a range that moves under a task. It saves one small segment for each extra piece |
| One long task for each slot, split when it would end late | Nothing new in the log |

The second was built. The pieces that splits make are small: with 256 workers and 3.6 TB, there were
171, and the mergers read 6% more rows than 256 tables of 5.6 million would have.

What remained was how the long task holds its groups. `state.StateComparison` in `alternatives` runs one
worker's 175 million rows through the real operators. One run, on a shared machine at a load average
of 40 to 55, so the seconds are rough. They include making the rows.

| Way | Segments | MB for readers | MB written | Seconds |
|---|---|---|---|---|
| Never saved | 1 | 37 | 37 | 19.8 |
| **Changes saved 3 times** | 1 | 37 | 97 | 19.9 |
| Flushed at 3 checkpoints or yields | 4 | 80 | 80 | 16.0 |
| Saved and reloaded at 3 yields | 1 | 37 | 97 | 20.3 |
| A task for each 2 GB | 7 | 102 | 102 | 18.5 |
| Flushed at 15 yields | 16 | 138 | 138 | 16.8 |
| Saved and reloaded at 15 yields | 1 | 37 | 194 | 41.5 |

Bytes written during the scan are nearly free, since the upload link is idle. Bytes for readers are
read after the scan, when everything waits. So a checkpoint saves changes and keeps the table.

Never saving is the cheapest when nothing fails. By arithmetic it loses half a task for each of the
3.5% of workers that are lost, 3 s of the whole fleet, against about 1 s with three checkpoints. With
32 workers, one loss near the end costs 5 s against under 2. Saving costs pauses of under 1 s in all.
It is close, and saving also bounds the damage when a tenth of the hosts go at once.

At a yield it is the other way round. When other jobs take slots back often, reloading doubles the
CPU time and puts the whole table on the download link each time, which is the link that the scan
needs. Flushing costs more segments, and the planner measures those and merges them. Most yields come
just before a split at the end, when the flush was due anyway. So an attempt that stops flushes.

## Smaller rows

Blocks packed each column into whole bytes. They now pack bits, and a table is written in the order in
which its groups first came, so hot and cold groups fall into different blocks. A group takes 6.4 bytes
in the benchmark. Sorting by key would bring that to about 3.5, by arithmetic, and was left: the
exchange is to stay plain.

## Memory

A part of a pipeline got a third of its share, because a growing array briefly takes two and a half
times its size. That rule stopped the table at 4.2 million groups. But a table is many arrays that
double one at a time, so its peak is only a quarter over its size, unless one array of text dominates.
`GroupTable.peakBytes` counts the two apart, and 8.4 million groups fit.

## Wrong guesses

- I expected three checkpoints for each task, and the first run on 256 workers made 6.5, with 36 GB
  written for an exchange of 11 GB. A new leader assumed that a worker is lost every ten minutes, and a
  long task is told that only once, in its grant. It now assumes an hour until it has seen more.
- Grouping first was harmful for `count(DISTINCT user)` by region: it grouped by account and user, left
  132 million rows of 132 million, and then shuffled them a second time. The job took 3.2 times its
  limit. The planner now groups first by two unrelated keys only if the other side can't be broadcast.
