# Logs as they really are

## Problem

The main job's input was the kindest there is: six columns, numeric keys and plain files of 2.7 GB. Real clicks
have about 100 columns and text keys, and come compressed. The aim was 1.12 times the ideal over three minutes,
within Lambda's 1.16 cores.

`bench full-size --wide` serves such files from a pool of 1.1 million rows. A compressor stores a repeated text
once, so changing a few of a file's bytes as it is served gives all its rows other keys.

## Gzipped JSON Lines

Eight workers read 37 GB in 107.7 s, with one of them cut off, and used 1.02 cores each. That is 0.60 times the
ideal, which is DuckDB's 160,000 rows a second on one core. Against the links alone it is 1.8 times, so the core is
the limit. Inflating takes 49% of it and finding the fields 39%. Nothing was changed.

## Parquet

Three columns take 13.5 bytes a row, so a full link leaves 172 ns for each row. The first run took 260 ns on busy
cores. The largest part of a profile was the table of groups, which copied, hashed and compared each row's text.

| Change | Before | After |
|---|---|---|
| Number dictionary text by itself, and group by that number | 121 CPU-seconds for 462 million rows | 88 |
| Sort each bucket by a hash of its text key, and store each run's text once | 20.5 bytes a group | 7.7 |
| Guess a footer's length from earlier files, instead of a 256th of the file | 3.7% fetched beyond the columns | 0.7% |

The first row's runs had busy cores under different loads, so it is rough. A row group names only a fraction as
many accounts as it has rows, and the key of two numbers then fits the packing that needs no comparison.

| Option | Why it was not built |
|---|---|
| Remember more combinations of dictionary entries and days | It helps the hot keys, which are in the cache anyway |
| Number all text keys | Text that comes plain would need two lookups for each row |
| Pass the groups on in the order of their text's number | It would not help JSON, and [sorting the whole table](smaller-partial-results.md) had lost before |

These are single runs of eight workers on 12 cores kept for them, with ideals of 179 to 180 s.

| Files | Changes | Faults | Against the ideal | Cores |
|---|---|---|---|---|
| 31 MB in three row groups | The first only | None | 1.145 | 0.68 |
| 121 MB in one, with `--as-fleet 256` | All | None | 1.096 | 0.56 |
| The same | All | One worker cut off | 1.177, a miss | 0.49 |

The second run also had the [halfway narrowing](scan-width.md#what-still-goes-wrong) that was later dropped.

## The pool's row groups

The pool first had Mayfly's own row groups, of about 11 MB. Three columns of those take ten requests for each
3.75 MB, so 26 workers would use all of S3's rate, and no engine could have met the ideal on 256. Each file is now one
row group. That made the benchmark easier, and [the smaller groups](scan-width.md#narrow-columns-time-against-money)
are still slow on a large fleet. Even now the rate, and not the link, bounds 256 workers: its floor is 1.03 times
the ideal.

## Plain text

The stricter readers cost no measurable time. Side by side with 0.2.0, one worker took 45 CPU-seconds against 44
for 40 GB of CSV, and 53 against 53 for 36 GB of JSON Lines.
