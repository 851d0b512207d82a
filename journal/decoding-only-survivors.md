# Decoding only the rows that survive

## The problem

A Parquet scan decompressed and decoded every column, and only then filtered. On a clickstream, a lookup took 23 times
DuckDB's time and a top-N 10 times. Half of the lookup's samples were in Snappy.

## The design

An operator offers its input a `RowTest` when it opens. A filter offers each part of its condition, and a top-N its bound. The reader
decodes each test's columns for the rows that are left, and the other columns last. The filter evaluates only the parts that the reader did not.

| Question | Choice | Not built, and why |
|---|---|---|
| Who evaluates? | The operator's own test, offered at run time | The scan's planned conditions. The filter would repeat their work, and a bound is not known when planning |
| How is a page passed? | Its header is read, and its body stays in the stream until a row needs it | Letting columns lag. They would fill the window of reads, and a batch would span steps and checkpoints |
| A condition fails | The reader stops testing that batch, and the filter judges the rows that are not deleted | Offering only conditions that can't fail, which leaves out most arithmetic |
| A dictionary that is decoded late has too much text for the batch | The batch is undone, and that column's dictionaries are decoded early from then on. They always are if a test reads a nested column, which can't go back | Decoding every dictionary early, though it is often most of its chunk |
| No entry of a dictionary passes | The rest of the page is passed. That is looked into only after an empty batch, and trusts no metadata. DuckDB's page is usually its row group | Fetching dictionaries first. It could save bytes, for one more request in each group |
| A top-N's bound was set only once for each run | It is also tightened whenever twice the limit's rows are held | |

## What each change gains

The figures are milliseconds of CPU for a job in one process, less the compiler's threads, with the files in memory. So they leave out the client,
HTTP and storage. Versions took turns on each query, on a loaded machine. Each is the median of three runs after a warm-up. Repeats differed
by 10% and at times 30%, and so did two processes with the same code. The clickstream has 8 million skewed rows of nine columns, written by DuckDB with Snappy.

| Query | Before | All three changes |
|---|---|---|
| One event by its id | 1,065 | 148 |
| One user | 1,148 | 296 |
| One campaign, from a dictionary | 1,098 | 170 |
| One URL | 1,298 | 995 |
| A rare `LIKE` on the URL | 1,084 | 812 |
| Top 10 by a random amount | 1,507 | 821 |
| The first 100 by time | 1,278 | 304 |
| The last 100 by time | 1,962 | 2,045 |
| Totals of a random 1% | 1,079 | 942 |
| 10% | 1,137 | 939 |
| 50% | 1,329 | 1,205 |
| 90% | 1,455 | 1,538 |
| 99% | 1,653 | 1,573 |
| Five conditions that each keep nearly all | 2,413 | 1,862 |
| No filter | 1,528 | 1,444 |
| The nightly query on 15 million rows (7 runs) | 1,321 | 1,365 |
| TPC-H at scale 3, all 22 queries | 26,636 | 26,854 |

A second series added one change at a time.

| Query | Survivors only | And dictionaries | And the bound |
|---|---|---|---|
| One event by its id | 170 | 166 | 154 |
| One user | 292 | 293 | 315 |
| One campaign | 202 | **163** | 166 |
| Top 10 by a random amount | 1,433 | 1,453 | **732** |
| The first 100 by time | 1,229 | 1,401 | **293** |
| The last 100 by time | 1,775 | 1,866 | 1,824 |

## What did not work

- **TPC-H gains nothing as a whole.** Its filters leave a row in nearly every page. In 14 more runs, Q6 went from 390 to 322 and Q12 from 676 to 636,
  but Q11 from 218 to 230, Q22 from 354 to 380 and Q1 from 1,020 to 1,124.
- **Moving rows in runs.** Q1 keeps nearly all rows, so gathering them one by one looked like the cause of its 10%. With `arraycopy` for each run, 16 runs
  in fresh processes gave 1,330, against 1,203 without it and 1,196 before any change. So that was taken out, and Q1's loss did not repeat. A loss of
  a few per cent can't be ruled out on such a machine.
- **The latest rows of a table that is in order of time** gain nothing, since each batch beats the bound.

## What is left

Pages that are passed are usually still fetched, so a scan that its link bounds gains little time. Pages' statistics and Bloom filters are not used,
and neither are row groups' statistics for a top-N. A join could offer its keys as one more test.
