# Exchanging fewer bytes, in less time

**The problem.** A tester, which was a model, measured jobs that move whole rows at 3.8 to 5.2 times their limit. 659 MB of Parquet became 2,005 MB of exchange, a sort moved its rows six times, and
removing 1% of duplicates exchanged all of 100 columns.

## Compressing

| Option | Verdict |
|---|---|
| zstd over the whole block | Not built. Packed numbers are noise to it, and would spoil its codes for the text |
| One dictionary for a segment | Not built. Every reader would need a second request for it |
| **All of a block's text in one place, with zstd at level 1** | Chosen. It is a step of its own, so blocks that stay in memory are never compressed |

A block of 100 columns had about 30 rows, too few for any dictionary. Writers now hold 64 MB and not 8, and nulls take a bit and not a byte. Rows of nine columns take 24 bytes, against 43 in their Parquet files, whose three keys are
plain. Rows of 100 columns take about 140, as in theirs.

**That made the jobs bound by their cores.** Sessions still took 4.3 times their limit, a sort 5.4 and a write by day 4.3. The profiles showed cache misses: a bucket's rows were picked out of 64 MB, and a sorted block's out of
its whole run, with two misses for each text.

| Change | What it showed |
|---|---|
| A writer puts each 16,000 rows in order, one column at a time, and makes blocks of ranges. A sort permutes its run likewise | `Vector.appendRows` fell from 14% of the sort's samples to 5% |
| Runs that fit in memory are not encoded | With the row above, sorting and merging fell from 30% of the samples of removing duplicates to 16% |
| A grouping of sorted rows starts anew every 8,000 rows, and the least and greatest of plain numbers are kept in an array | The grouping fell from 19% of the sessions' samples to 9% |
| A task that writes partitions passes on the first one that it meets | Not measured alone. A large day is no longer sorted or spilled |
| Spilled runs are read ahead, all at once | Not measured alone. A merge of 64 runs began with 64 requests in turn |

These are shares of one profile each, in one process on a busy machine.

**A wrong turn.** Small segments let a task send while it computes, so I cut them to 16 MB on a small fleet. With so many segments the planner saved requests by taking 8 readers and not 64, and those spilled. It priced a spill by the
compressed bytes. It now prices it by the rows' size in memory too, and a segment has room for a read of each bucket.

## Not moving the rows at all

Both remedies scan the keys of a Parquet table first, in the same tasks as its rows.

**A sort** takes its sample from that scan, and so moves its rows four times. [The first design](sorting-by-ranges.md) rejected this for text, where it reads everything twice. A sample of keys can't part a hot key, so it is hashed and measured
first, and a hot key sends the sort the old way.

**Duplicates:**

| Option | Verdict |
|---|---|
| Exchange keys with row numbers, and drop the losers in a second scan | Not built. Ties would be broken by position, where every other plan breaks them by the other columns |
| Broadcast the keys that repeat | Not built. 1% of 60 billion keys fits in no worker |
| **Send each repeated key back to the tasks that read it** | Chosen. A task is known by a hash of its payload, which splits and branches keep |

It reads the table twice more, since only a job's last stage can write. On 3 million rows in a table, 346 MB of Parquet made 24 MB of exchange. What is left is mostly the writing of Parquet, with half of the samples.

## Figures

`bench full-size --form NAME --workers 8 --faults 0%`, without TLS, from the command's launch and with cold workers. Each figure is one run on 10 cores of a quiet machine, beside two other forms.
**These are with branches, hot buckets and compression alone,** before the changes for the cache and the scans of keys.

| Form | Size as CSV | Limit, s | Seconds | Times the limit | Workers' CPU-seconds |
|---|---|---|---|---|---|
| `union` | 60 GB | 8.3 | 16.6 | 2.0 | 96 |
| `outer-join` | 50 GB | 9.9 | 17.4 | 1.7 | 97 |
| `sessions` | 16 GB | 9.6 | 41.2 | 4.3 | 176 |
| `duplicates` | 6 GB | 10.7 | Over 60 | Over 5.6 | |
| `distinct-counts` | 16 GB | 6.6 | 18.1 | 2.8 | 108 |
| `groups` | 32 GB | 5.9 | 23.1 | 3.9 | 136 |
| `by-day` | 8 GB | 9.5 | 41.0 | 4.3 | 205 |
| `sort` | 8 GB | 8.6 | 46.0 | 5.4 | 278 |

The same runs with all the changes met a starved host: in the first two rounds its cores waited 550 s for the host's, against under 7 before. So only `groups`, at 22.0 s, and `distinct-counts`, at 20.1 s, can be compared, and they gained
nothing that shows. `union` and `outer-join`, whose plans had not changed, took 27.4 and 29.9 s. `duplicates` took 41.0 s and `by-day` 40.7 s, and the runs of `sessions` and `sort` were stopped at 70 s, set-up included, before their jobs had ended.

The final code then ran on a quiet host at the same sizes, with TLS and the default of 5% faults, again beside two other forms. Every answer was exact.
Each run drew one fault. That was a duplicate, except in those marked *, where a worker was cut off.

| Form | Seconds | Times the limit |
|---|---|---|
| `union` | 19.6*, 17.8, 15.1 | 2.4, 2.1, 1.8 |
| `outer-join` | 22.5*, 16.5, 16.8 | 2.3, 1.7, 1.7 |
| `sessions` | 42.6*, 33.8 | 4.5, 3.5 |
| `duplicates` | 33.3, 28.3 | 3.1, 2.6 |
| `distinct-counts` | 24.0, 21.7 | 3.7, 3.3 |
| `groups` | 27.6, 25.1 | 4.7, 4.2 |
| `by-day` | 27.8, 27.4 | 2.9, 2.9 |
| `sort` | 40.6, 34.9 | 4.8, 4.1 |

**So only `union` and `outer-join` are near twice the limit, and neither is within it when a worker is lost.** No form has run at this size on more than eight workers, nor on 0.6.0.

On four cores of a very busy machine, which the cluster shared:

| What | Before them | After |
|---|---|---|
| GB written by `sort` for each million rows, with its result | 0.115 | 0.064 |
| The same for `by-day` | 0.084 | 0.050 |
| Removing duplicates from 3 million rows in a table, on four warm workers, against DuckDB's time on four cores | | 2.1 times |

The second row also has the change of tables from Snappy to zstd. `by-day` computed for 1.6 µs a row, which is about DuckDB's time.
