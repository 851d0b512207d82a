# An exchange of 10 TB

## The problem

One S3 bucket serves 5,500 reads and 3,500 writes a second. A segment had 128 MB and went in ten requests, a level had at most 4,096 tasks, and the planner did not price writes.
So by its own arithmetic, 21 TB took 1,420 s on any fleet. The best design on object storage has large segments, one level of mergers and several buckets, and takes 133 s and $15 for 10 TB on 3,000 workers.
That counts links and requests, and no computing. The goal was twice both, and under half of that time on 10,000 workers.

With `N` segments, `k` ranges and `R` readers, a level and its readers make `N × (k + R / k)` reads. So only larger segments and more buckets help.

## Scratch buckets

| Question | Chosen | Instead of |
|---|---|---|
| Their names | A count, and names that follow from the cluster's bucket, so each belongs to one cluster | A list, which two clusters could share, and whose order every process would have to agree on |
| Where an object lies | Its name says, and its key is otherwise as before. The rules for dead objects and roll-backs did not change | A bucket in every reference, which would change each record that names an object |
| A bucket that is gone, shut or failing | The same key goes to the cluster's bucket, and a reader looks there next | A new key, which can't be chosen late, since blocks are salted with it |
| Which jobs use them | One more bucket for every four grants, and each grant logs the number | All jobs, where sweeping 32 buckets would treble a small job's price; or a flag from the planner, which would leave out wide jobs with small segments |
| Connections | Those of the cluster's bucket | A pool for each, which would cost a cold worker a handshake for each bucket |

I first worked the number to sweep out from the job's grants and the leader's setting, to spare the log a field. A tester, which was a model, restarted a cluster without the option and found 131 MB of erased rows left.
It also found that one bucket which answered 403 stopped the sweep of all later ones, and that one which answered 503 failed every large job.

## Segments

Encoded blocks never grow, so a writer may fill the room that is set aside for growing arrays: 400 MB on a worker of 2 GB.

| Option | |
|---|---|
| Send a segment in one request | It must be held until the answer comes, which halves its size. Reads are the scarcer kind |
| Send it at once, in parts | The task stands still for 5 s each time, so its two links take turns |
| **Let go of one bucket after another, as the next segment grows** | Chosen. 400 MB take seven or eight requests, and up to 128 MB take one |
| Mergers that copy blocks and don't decode them | Not built. The first writers would need 12,000 buckets, and their blocks would have 30 rows |

## Modelled

`scripts/fleet-model exchange --cloud` has the real leader and planner, 5% faults and 10 TB. Times are from the command's launch. Spills and the result's bytes are not modelled.

| Workers | Scratch buckets | Seeds | Seconds | Dollars | Levels | Reads | Writes |
|---|---|---|---|---|---|---|---|
| 3,000 | None | 1 | 437 | 41.91 | 3 | 1.3 million | 737,000 |
| 3,000 | 16 | 3 | 191 to 194 | 21.0 | 1 | 6.9 million | 363,000 |
| 10,000 | 48 | 3 | 103 to 110 | 28.2 | 1 | 8.0 million | 393,000 |

Those count only links and requests, as the goal does. Real rows of 25 bytes are bound by their cores. In one process on a busy machine, the benchmark's took 700 ns each to scan and send, 560 to merge, and 790 to read, sort and number
without spilling. `computed_exchange` has those times:

| Workers | Scratch buckets | Seeds | Seconds | Dollars |
|---|---|---|---|---|
| 3,000 | 16 | 3 | 372 to 380 | 36.4 |
| 10,000 | 48 | 1 | 190 | 41.7 |

A reader of 10 TB that must hold its rows has 5 GB of them in memory, so it spills them once, which is not in these figures. In a profile of all three stages, zstd had 18% of the samples, putting rows in order 14% and finding repeated texts 9%.

The model changed the planner in four ways:

| It showed | Change | Gain |
|---|---|---|
| With one reader for each slot, those whose slots were held by zombies ended 35 s late | Readers that can't be split are priced with half a task more, so they come in four waves | With the next row, and with the model's scan making requests as large as a real one's: 225 s to 194 |
| 16,384 buckets give 3,000 readers five or six each, so the planner doubled the ranges to get finer ones | A level writes just under a whole number for each slot | |
| 110 GB on 3,000 workers took three levels, each of which ended 10 s later | A wide level of plain rows is priced with its tail, and the budget of reads grows with the buckets | 53 s to 39, though with 95 GB and twice the buckets |
| More buckets don't help a store that is short of machines | None. On the modelled rig the next night took 45.5 s with none, 45.6 s with 4 and 47.6 s with 16, over 3 seeds | |

## On real bytes

`bench full-size --form exchange --workers 24 --size 20GB --rate-share 0.008` gives each bucket the rates that 24 of 3,000 workers would have. It exchanges 3.2 GB, with TLS and 5% faults, on a quiet machine of 32 cores.
Its limit is 5.6 s. Old and new ran in turn, three times each.

| | Seconds | |
|---|---|---|
| Before, on one bucket | Over 70 each time, when it was stopped | It took a level, and its 24 readers had not ended |
| With 6 scratch buckets | 38.7, 40.8, 39.2 | Exact. No level, about 1,000 reads and 900 writes |

That is the gain of all the changes together, and seven times the limit. The readers computed for three quarters of their time, and spilled nearly all their rows.
A sort used to spill each run of 100,000 rows as an object, which at 10 TB would be four million writes and a second pass. It now merges what its memory holds first. In `SpillTest` that makes 3 objects in place of 15.

## A table of 40 TB

A statement failed at 62,500 files of 100 columns, since their notes filled the job's 256 MiB of the log.

| Option | |
|---|---|
| Smaller notes | The checksums alone are 153 MB for 40 TB |
| A higher limit | The leader would hold 1.3 GB, and copy it to list it for the commit |
| Larger files for everyone | Each `MERGE` would rewrite more |
| **Once a job is told to bundle, its files' notes go to storage and its files grow to 1 GB** | Chosen. By arithmetic 40 TB then makes 55,000 to 90,000 files |

That moved the failure to the commit's task, in which Iceberg's library holds about 40 KB of maps for each such file. They are now views of the note. My first version changed nothing, since the library caches a map's entry set.
`WideWritesTest` with `-Dmayfly.wideFiles=90000` then passed once, on workers of 2 GB. Its files are tiny, so it lacks the checksums of 40 TB, which the commit would hold twice.

## What is not built

- One task still holds every note of an exchange. Larger segments make that 5 MB for each TB, where it was 12.
- A reader could fetch its range whole and sort one bucket at a time, as mergers of totals do, and so never spill.
- A Parquet row group that is shared among tasks is fetched by each. With few files for many workers, a scan then reads several times its input. That has since been [partly mended](sharing-a-row-group.md).
