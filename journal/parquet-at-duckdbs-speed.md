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
