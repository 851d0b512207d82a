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

The comparison was run again at `b565ca78` with no other work pinned to its 16 cores, though tests kept the
machine's load at 43 to 81. The load had flattered `pages`, which fell from 2.1 to 1.7. The two new queries held.
Mayfly's own times are no better than the earlier ones from an idle machine, and Trino's are worse. So the ratios
are the only evidence of a gain here, and a busy machine may hurt Trino more.

| Seconds: median (range) | Mayfly | Mayfly, from the command's launch | Trino, pipelined | Trino, with task retries | The faster Trino over Mayfly |
|---|---|---|---|---|---|
| nightly, parquet | 0.74 (0.72-1.01) | 1.62 (1.33-1.62) | 4.39 (3.81-5.09) | 3.44 (3.18-3.73) | 4.68 |
| variant, parquet | 1.43 (1.09-1.48) | 1.90 (1.81-2.15) | 6.11 (5.68-6.19) | 6.94 (6.92-8.13) | 4.29 |
| categories, parquet | 0.64 (0.56-0.72) | 1.44 (1.30-1.64) | 0.84 (0.79-0.99) | 1.09 (1.01-1.14) | 1.32 |
| regulars, parquet | 0.86 (0.83-0.99) | 1.59 (1.39-1.72) | 3.00 (2.59-3.11) | 2.87 (2.33-2.94) | 3.32 |
| hourly, parquet | 0.52 (0.51-0.67) | 1.32 (1.15-1.35) | 1.02 (0.85-1.04) | 1.18 (1.13-1.41) | 1.95 |
| pages, parquet | 0.78 (0.75-0.87) | 1.63 (1.47-1.64) | 1.36 (1.28-1.49) | 1.65 (1.56-1.73) | 1.74 |
| daily, parquet | 0.85 (0.77-0.94) | 1.51 (1.34-1.69) | 2.40 (2.25-2.88) | 2.57 (2.49-2.68) | 2.81 |
| customers, parquet | 0.79 (0.71-1.03) | 1.43 (1.30-1.62) | 1.59 (1.36-1.63) | 1.75 (1.57-2.03) | 2.02 |
| nightly, csv | 1.20 (1.00-1.23) | 1.93 (1.70-2.01) | 5.49 (5.34-6.63) | 4.81 (4.65-5.06) | 4.00 |
| variant, csv | 1.76 (1.34-1.98) | 2.64 (2.30-2.67) | 7.21 (6.93-7.62) | 8.56 (8.46-8.76) | 4.11 |
| categories, csv | 0.88 (0.80-0.88) | 1.61 (1.46-1.82) | 2.12 (1.82-2.19) | 2.01 (1.99-2.28) | 2.29 |
| regulars, csv | 1.30 (1.02-1.39) | 1.91 (1.85-2.28) | 3.69 (3.55-3.88) | 4.19 (3.78-4.39) | 2.84 |
| hourly, csv | 1.05 (0.85-1.16) | 1.75 (1.43-1.79) | 2.26 (2.21-2.39) | 2.51 (2.49-2.85) | 2.14 |
| pages, csv | 1.01 (1.01-1.16) | 1.91 (1.81-2.09) | 2.53 (2.37-2.68) | 3.07 (2.57-3.19) | 2.49 |
| daily, csv | 1.09 (1.05-1.14) | 1.86 (1.73-1.87) | 3.54 (3.24-3.63) | 4.14 (3.55-4.15) | 3.24 |
| customers, csv | 1.24 (1.18-1.29) | 1.81 (1.77-2.06) | 2.95 (2.85-3.36) | 3.58 (3.23-3.65) | 2.38 |
