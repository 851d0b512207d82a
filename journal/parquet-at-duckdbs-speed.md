# Parquet at DuckDB's speed

## Problem

After [the first round](parsing-at-duckdbs-speed.md), sums over Parquet still took 1.24 to 1.43 times
DuckDB's CPU on one core, and filters 1.21 to 1.62 times. The aim was 1.2. A profile of three sums over
4 million rows gave 114 ms of 193 to Snappy, 23 to the arithmetic and the aggregate, and 14 to copies.

## What limits Snappy

The first round guessed that Java's bounds checks were the cost. That was wrong: with every check taken
out through `Unsafe`, the decoder was no faster. With every copy taken out as well, a column of numbers
still took 96% of its time. An element's tag gives the place of the next one, so the loop is a chain of a
load and five operations, about 4 ns for each element, and a number is two elements.

These are milliseconds for a million rows, the least of nine rounds in a throwaway harness on a shared
machine. Rows from different runs differ by about a tenth.

| Decoder | Times | Skewed ids | URLs | Hashes in hex | Prose | Addresses |
|---|---|---|---|---|---|---|
| One element a step, as before | 8.1 | 8.2 | 30 | 43 | 50 | 25 |
| The same, with no bounds checks | 8.6 | 8.5 | 31 | 44 | 50 | 25 |
| Only finding the tags, and writing nothing | 7.8 | 5.6 | 14 | 28 | 23 | 11 |
| Always copying 32 bytes | 13.7 | 7.3 | 20 | 35 | 32 | 14 |
| Each byte's step worked out beforehand, eight at a time | 10.1 | 9.4 | 36 | 55 | 58 | 27 |
| Google's library, through aircompressor 3 | 8.9 | 11.0 | 23 | 41 | 31 | 20 |
| **A short literal and a copy in one step, always of 32 bytes** | 5.5 | 6.5 | 15 | 43 | 38 | 11 |

The winner halves the chain for numbers. It also merges the literal into the copy's first word, so a
number is stored once and later loaded as it was stored. Without that, copying 32 bytes made numbers 70%
slower, probably because a load that spans two recent stores must wait for both. It loses to the library
on prose, and the library still takes 170 to 300 ms to load. `formats.SnappyComparison` runs the
finalists on any file.

## The rest was work done a value at a time

- Nulls were spread by gathering from a second vector, which copied text twice. They are now spread in
  place, and text only has its offsets moved.
- Decimals as bytes, INT96, floats, unsigned numbers and all three delta encodings went through a
  general conversion for each value. Each now has a loop for the usual values, which stops at the first
  that needs more care.
- Each file allocated its own page buffers. On many files of 6 MB that was 15% of the time.
- `Long.compare`, `x != 0` and a test for null each compile to a branch, which a filter makes
  unpredictable. Comparisons, `AND` and `OR` now work on bits.
- `a OR b` copied the rows that `a` left open, which may be nearly all. A plain comparison is now made on
  every row while a quarter of them are open. Anything that can fail still sees only its own rows.
- A function of a dictionary's strings ran by entry only up to 2,048 entries. It now does so up to
  65,536, once the rows seen have cost as much as the entries would.
- An aggregate without keys marked its one group as changed for every row.

## Results

`formats.DuckDbComparison` gives Mayfly's CPU time as a multiple of DuckDB's. The machine's 32 cores had
load averages of 40 to 120, and the same query took up to twice as long in one run as in another. "Before"
is one run, and "after" the range of three or four. No quiet machine was measured.

| Query | Before | After |
|---|---|---|
| Three sums | 1.38 | 1.18 to 1.28 |
| Filter on two short strings | 1.59 | 1.50 to 1.67 |
| Filter on a URL | 1.29 | 1.06 to 1.32 |
| The same URL inside a struct | 1.35 | 1.03 to 1.13 |
| Three kinds of grouping | 0.93 to 1.24 | 0.80 to 1.21 |
| `orders.py`: sums, `LIKE`, nanoseconds | Not run | 1.00 to 1.10, 0.92 to 0.99, 1.17 to 1.29 |

The aim is missed for the shortest queries. One run midway, when DuckDB took 70 ms for the filter and
not 100, gave 1.21 for it and 1.13 for the sums. One sum alone took 2.17 in a single late run. Two causes
are known. A job that reads nothing takes 22 ms against DuckDB's 7, for planning and the footer. And the
new Snappy loop gains less on a busy machine, 7% on numbers against 30%. The guess is that it runs more
instructions, which costs when another thread shares the core. Copying only 8 bytes in columns of numbers
was a tenth faster in the harness, and was not built.

Two more sets of files were first read after a round of tuning.

| Files | First reading | After |
|---|---|---|
| `plays.py`: nulls, floats and wide strings; five queries on each of six codecs and encodings | 0.82 to 1.75, with 16 of 30 over 1.2 | 0.64 to 1.42, with 5 over. Four are in Polars' zstd file, where a later run gave up to 1.47 |
| `trips.py`: decimals, dates and unsigned numbers; five queries on pyarrow's and Polars' files | 0.52 to 1.26, with 2 of 10 over | Only comparing decimals of two scales was changed, with no gain that showed. Those two then took 1.25 to 1.41 |

In several profiles the compiler spent 1 to 2 s on one method of the pipeline, with every loop beneath
it inlined. A worker pays that once. [Later work](short-parquet-scans.md) dealt with that, and with
most of these misses.
