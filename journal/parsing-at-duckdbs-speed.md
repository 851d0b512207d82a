# Parsing at DuckDB's speed

## Problem

A worker is billed for its one core. Wide JSON Lines took 2.8 times the CPU that DuckDB needs with
one thread, `.jsonl.gz` 1.4 times, and Parquet up to 3.9 times. The aim was 1.2.

## Measurements

`formats.DuckDbComparison` in `verify/alternatives` runs the same SQL in both, with the worker's JVM
options and `-XX:MaxRAM=4g`. It takes the whole process's CPU time, and the median of five rounds. The
machine's 32 cores were shared, at load averages of 40 to 90, and a ratio moved by up to 0.25 from
one run to the next. The table gives Mayfly's CPU as a multiple of DuckDB 2.0's, before and after.

| Query | JSON Lines | `.jsonl.gz` | Parquet |
|---|---|---|---|
| Three sums | 2.8, 0.68 | 1.5, 0.60 | 2.2, 1.43 |
| Group by three short strings | 2.8, 0.73 | 1.3, 0.59 | 3.9, 1.03 |
| Group by 200,000 strings | 2.7, 0.70 | 1.4, 0.64 | 1.7, 1.15 |
| Group by two numbers | | | 1.3, 1.08 |
| Filter on two short strings | | | 3.7, 1.62 |
| Filter on a URL | | | 1.6, 1.26 |
| The same URL inside a struct | 2.7, 0.63 | 1.4, 0.57 | 3.6, 1.20 |

The first figures had a warm-up of four rounds, and the second one of eight seconds. That flatters
the gain on Parquet, whose rounds are so short that the compiler was still at work in them: with the
longer warm-up and a tighter Snappy loop, the filter on short strings fell from 3.9 to 1.4.

`scripts/orders.py` writes files of another kind, which were first read once the above was done. JSON
took 0.82-1.02 and its gzip 0.71-0.75. On Parquet, grouping by strings took 0.66-0.92, sums 1.29, a
`LIKE` on text with accents 1.89, and nanosecond timestamps 1.72. The last two were then worked on,
and came to 1.23 and 1.41. With zstd in place of Snappy the five took 0.69-1.24.

## JSON Lines

Jackson made a parser for each line, and a string of each key and value. Mayfly's scanner makes one
pass over the bytes and allocates nothing. It guesses each key from the one before it. Passing over
unwanted values by their quotes alone would be faster still, but a damaged line would then count as
good or bad according to the query. So it checks everything, and a test holds it to Jackson's
verdicts on damaged lines. Jackson stays for telling a manifest from data, since that may span lines.

## Snappy

Snappy was the largest part of a Parquet scan. These are milliseconds for one column of 4 million
rows, the best of four or six rounds in a throwaway harness.

| Decoder | Timestamps | Skewed ids | URLs | Hashes in hex |
|---|---|---|---|---|
| aircompressor 2, in Java | 57 | 49 | 113 | 237 |
| snappy-java, native | 40 | 58 | 112 | 183 |
| aircompressor 3, native | 33-55 | 35-47 | 88-101 | 130-169 |
| Own, first form | 34-42 | 24-30 | 74-89 | 128-149 |
| **Own, with tags from a table** | 29 | 25 | 74-92 | 138 |

Aircompressor 3 comes close, but took 170-300 ms to load, which a cold worker can't spare. The own
decoder puts its input behind its output in one array, so that a literal and a copy are the same
instruction with no branch between them. A [later decoder](parquet-at-duckdbs-speed.md) replaced it, and
showed that Java's bounds checks, which were blamed at this point, cost nothing.

## Text that is not copied

The first guess was that copying, hashing and comparing strings in whole words would be enough. It
took the short strings only from 3.9 to 2.9, because DuckDB never touches their bytes. So a text
vector may now pick rows from a source, and copies them only when something asks for the bytes.
Operators that know nothing of this stay right. Three know of it:

- A function of one string and constants runs once for each entry of a small dictionary.
- The hash table remembers keys by their places in the dictionaries, if all their columns have one.
- `json_extract_string` takes a struct's field as the column that it is stored as. Moving the
  extraction into the scan would have done the same, but would fail on malformed text that a filter
  guards, and needs a rewrite of the plan.

Paths through lists and maps, and anything after a join, still go by way of JSON text.

## Statistics

A row group is skipped if the scan's conditions can't hold between its columns' bounds. The bounds go
through the same conversion as the values, so they are in the declared type. Bounds that some writer
is known to get wrong are not used, and a DOUBLE has no upper bound, because statistics leave out NaN.
The writer tries a dictionary on each column chunk, and drops it at the first page that doesn't shrink.
