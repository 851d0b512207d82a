# Where a query of half a second spends its time

## Problem

From Parquet, `categories`, `hourly` and `pages` were only 1.2 to 1.4 times as fast as
[on Trino](comparing-with-peers.md), against a goal of two. They took 0.5 to 0.9 s. Profiling the last two
would end their use as untuned queries, so two new ones were committed first: `daily` and `customers`.
Those were never profiled, and did not run until the work was over. Their author did know their text.

Every figure here is from a machine that was shared and overloaded, with a load of 40 to 180 on 32 cores.
The profiles are of 20 million rows on 8 workers, which gives each worker its share of the full comparison.

## The time

This is one run of `categories` on warm but dismissed workers, after the changes below, from a trace of the
leader's events and the workers' logs.

| Milliseconds | |
|---|---|
| 54 | The client parses, plans and lists. No part of it stands out in a profile |
| 14 | Reserving and submitting, with a round of the log each |
| 36 | Invoking the workers, their dialling back, and the grants |
| 410 | The scan. Its first task ended 94 ms before its last |
| 77 | The last stage, and publishing: check, seal, manifest, marker and success, each durable in turn |

So about 180 ms of 591 are fixed. Of the workers' CPU time, 60% is reading Parquet, over half of which is
Snappy, and 15% is `LIKE`. The store uses a tenth as much again to send over HTTP what Trino reads from
local files. With the fixed part and the reading alone, the floor is about 430 ms, or 73% of the time. Twice
Trino's speed needs about 65%, so for this query it takes quicker reading, not a better operator or plan.

## What was changed

| Found | Change | Effect |
|---|---|---|
| One worker read the 7 MB of `billing` while the others waited, since a Parquet piece was at least 16 MB | A small table may be cut in eight | That stage took about 100 ms, and now 40 to 70 |
| A few hundred groups cost a request for each pair of tasks, and a file for each reader | Every reader sees the same committed sizes, so under 2 MB the first takes all, and the others nothing | 16 reads and one file on 16 workers, instead of 256 and 16. The stage took about 65 ms, and now 30 |
| A key of a number and dictionary text was copied and hashed for each row | Numbers that lie close together index the array that dictionaries already did | From 5.7% of the workers' time in `hourly` to 2.4% |
| `LIMIT 100` sorted 100,000 rows before it had a cutoff | The first runs are short | From 10% of `pages` to 2.5% |
| The last table doubled its way up | It is sized from the exchange's sketch, and hashes are matched 128 at a time | For text keys, 116-140 ns a row became 65-89. For numbers, 82-91 became 63-65 |
| Each exchanged URL carried the same 23 bytes | A block stores the start that its texts share once | 15 bytes of text for each URL instead of 38 |
| The start-up cache had seen neither Parquet nor a planning task | It is trained on both | `hourly` as a cluster's first job took 3.7-3.8 s instead of 4.1-4.4, in three alternating runs of an early form of that training |

The reader that takes all could have been chosen by a planning task, but that round costs as much as it
would save. A stage that also joins must not do it, since the join's other side is divided by the same buckets.

## What did not help, or was left

- **Taking the branches out of the join's lookup.** I expected mispredictions to explain its 13% of `hourly`.
  Pairing the rows fell from 3.7% to 2.6%, but the lookup did not fall. It takes 4 ns a row alone and about 12
  in a scan, so cache misses are the likely cause.
- **`String.indexOf` for `LIKE`.** The JVM has vector code for it, yet with the copy it took 11 to 21 ns a row,
  against 6 to 15 for our search of eight places at once.
- **Training did little for the planning task itself.** A worker's first one still takes about 100 ms, and
  later ones 20, because the JVM generates classes for pattern switches and records that no cache holds.
- **Skipping that round for a small table.** A few megabytes of Parquet can hold a hundred million ids, so the
  file's size is no bound. The measure stays.
- **Shortening the publishing.** Logging the marker's intent with the seal would save one round of the log,
  4 ms here. That is under 1% of such a query, at the price of a second way to start a marker, so it was
  not built.
- **A last aggregation in partitions that fit the cache** was not built. Its table is now 7% of `pages`.

## Result

These are medians of three alternating rounds after two to warm up, from Parquet, on 16 cores at `b7543fc6`.
Every engine's answer was checked. The machine's load was 90 to 180, so both engines took about twice their
usual time, and the ratios are rough. The Parquet reader had also become quicker.

| Seconds: median (range) | Mayfly | The faster Trino | Trino over Mayfly |
|---|---|---|---|
| `nightly` | 1.33 (1.12-2.01) | 5.61 (5.41-10.34) | 4.2 |
| `variant` | 2.22 (2.03-2.88) | 11.53 (10.87-12.58) | 5.2 |
| `categories` | 1.24 (1.17-1.76) | 1.63 (1.29-1.86) | 1.3 (a miss) |
| `regulars` | 1.52 (1.29-2.07) | 4.61 (3.64-4.70) | 3.0 |
| `hourly` | 0.72 (0.71-0.80) | 1.38 (1.36-1.68) | 1.9 (a miss) |
| `pages` | 1.15 (1.14-1.49) | 2.40 (1.78-2.99) | 2.1 |
| `daily`, not tuned to | 1.37 (1.18-1.51) | 3.45 (2.84-3.94) | 2.5 |
| `customers`, not tuned to | 1.17 (1.10-1.24) | 2.43 (2.33-2.52) | 2.1 |

The two new queries were not run on the code from before, so these figures do not say how much they gained.
