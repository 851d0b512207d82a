# Short Parquet scans, and a cold worker's compiler

## Problem

After [the second round](parquet-at-duckdbs-speed.md), one sum alone took up to 2.2 times DuckDB's CPU on
one core, and a filter on dictionary strings 1.5 to 1.7 times. The aim was 1.2. That round blamed a job's
fixed cost. Profiles showed that this was the lesser cause: Snappy took 46 of one sum's 78 ms. And all
the figures were of a warm JVM, while a worker is new in every life. A new process took 2.0 to 3.0 times
DuckDB's CPU for these two queries over 200 million rows.

Everything here was measured on 32 shared cores at load averages of 40 to 160, pinned to one core. The
same query took up to twice as long in one run as in another. No quiet machine was measured.

## Snappy on numbers

In a column of plain longs, 98% of the pairs of a literal and a copy make exactly eight bytes. The general
loop takes about 60 instructions for a pair, and about 14 cycles lie between one tag and the next (both
counted from the source). A loop that assumes such a pair needs about 27 and 9, because it checks the
assumption on the side and moves one word. It backs off where the assumption keeps failing.

These are milliseconds for 4 million values, the least of 15 rounds in a throwaway harness.

| Decoder | Rising times | Random to 200,000 | Random to 50 million | Skewed ids |
|---|---|---|---|---|
| As before, always copying 32 bytes | 34 | 39 | 32 | 55 |
| Always copying 16 bytes | 30 | 36 | 27 | 45 |
| The loop for numbers, and otherwise 32 bytes | 22 | 20 | 19 | 57 |
| **The loop for numbers, and otherwise 16 bytes** | 23 | 20 | 19 | 46 |

Text is slower with 16 bytes, so the column's type chooses. Nanosecond times have many literals of five
bytes, which left no room in the word for the copy's distance. Loading the distance by itself lets
literals of six bytes through, and took such columns from 30 and 28 ms to 24 and 22. On text it was
between 6% faster and 9% slower. Tables in place of the arithmetic on tags gained nothing. Nor did copying
every literal without a branch, which took up to twice as long on text.

## The compiler

C2 spent 4.2 to 4.8 s of a new process's one core during 400 million rows of the filter. Its log showed
nearly half of that in `Project.next`, compiled twice with 7,800 bytes of bytecode inlined, down to the
`BigInteger` division that gave the scan's position. Thrift's readers of the footer came next. These
methods run once for each batch or footer, so inlining them gains nothing.

| Options | C2, s | Whole process, s |
|---|---|---|
| None | 4.2, 4.8 | 13.8, 14.7 |
| **No inlining of the methods that take or give a batch, or of Thrift's** | 1.5, 1.5 | 11.5, 11.6 |
| That, and `InlineSmallCode=1000` | 1.2, 1.2 | 10.2, 10.3 |
| C2's thresholds 17 to 50 times higher | 1.1, 1.4 | 11.2, 12.1 |
| Both no inlining and higher thresholds | 0.7, 0.7 | 11.3, 11.6 |

`worker.args` has the first change, with the methods named by their signatures. The others would also
change how every row's code, users' code and TLS are compiled, and one query is too little evidence for
that. Higher thresholds also left the scan itself slower. On a cluster, a new worker's C2 now takes 0.8 to
1.0 s for 100 million rows of the filter. A renamed method silently loses its option:
`formats.ColdComparison` would show it.

## The rest

- Nulls are read as a bitmap, which is how they are stored, and the values are moved by walking its bits.
- A filter gathers its verdicts into words of 64 bits too. It no longer copies text that only its
  condition reads, and counting text does not copy it.
- `IN` with constants is one lookup. On a dictionary it is one for each entry. Four numbers took 38 ms
  as comparisons, and five took 25 as a lookup.
- `AND` and `OR` try plain comparisons first.
- Division by a constant is a multiplication. Common casts, arithmetic on doubles, `CASE`, and the least
  or greatest text or double run on whole vectors.
- An exact sum of doubles without keys is cut into a few exact parts for each batch. A sum, an average
  and a maximum took 2.9 times DuckDB's CPU, and now 1.7. DuckDB's sum is not exact.

Two things were built and taken out again.

- Leaving plain text in its page until something asks for it. Finding the strings is then a pass of its
  own, at 6.5 ns a row, since each length leads to the next. That saved about 15 ms of 220 when a filter
  kept one row in seven, and cost about 25 ms when every row was needed.
- Keeping zstd's context from one page to the next, which made no difference that showed.

## Results

These are multiples of DuckDB's CPU. Where there is a "before", the old and the new code ran in turn
three times. A fourth figure is a later run at a higher load.

| `formats.DuckDbComparison`, warm | Before | After |
|---|---|---|
| Filter on dictionary strings | 1.21, 1.22, 1.50 | 1.02, 1.00, 1.00, 1.03 |
| One sum | 1.32, 1.50, 1.71 | 1.10, 1.36, 1.10, 1.29 |
| Three sums | 1.10, 1.15, 1.33 | 1.06, 1.11, 0.97, 1.00 |
| Groupings, and a filter on a URL, one run each | | 0.59 to 1.18 |
| `orders.py`: sums, `LIKE`, nanoseconds, one run each | | 0.75, 0.64, 0.73 |
| JSON Lines, six cases | | 0.55 to 0.95 |
| JSON Lines in gzip, six cases | | 0.51 to 0.78 |

| `formats.ColdComparison 50`, 200 million rows | Before | After |
|---|---|---|
| Filter on dictionary strings | 2.00, 2.33, 2.91 | 1.64, 1.45, 1.49 |
| One sum | 2.58, 2.36, 3.02 | 1.52, 1.89, 1.57 |
| Three sums | 1.61, 1.70, 1.85 | 1.24, 1.19, 1.03 |

A new process without a start-up cache still pays about 2 s more than a warm one, so it should reach 1.2
after about 10 s of scanning. One warm sum misses in half of its runs: it takes 50 ms, and a job that
reads nothing takes 13 to 21 ms against DuckDB's 4 to 6.

Five of 30 cases on `plays.py`'s files are over 1.2, with queries that were written anew and profiled
during the work. Three, at 1.31 to 1.39, include a count of a column without nulls. DuckDB takes no longer
with that count than without it, and without it the one that was tried took 0.85. Two read strings of 1 KB:
1.53 with Snappy and 1.61 with LZ4, which is mostly the codec's time.

Scans of `trips.py`'s file were explored in a throwaway harness with a shorter warm-up. Several stayed over
the aim: `IS NULL` alone at 2.0, a narrow range of dictionary numbers at 1.4, and `substr` at 1.35. DuckDB
answers a bare `min` and `max` in 3 ms, presumably from the footer, and Mayfly scans for 30 to 50.

`ads.py` and these seven queries were first read after the tuning, as two files. Twelve of the 14 cases took
0.39 to 1.13. The two misses were the prefix of UUIDs under Snappy at 1.38, and the one sum under zstd at
1.33. After a change to `LIKE`'s prefixes, a second reading gave 1.20 and 1.48 for those, and 0.38 to 1.15 for
the others.

```sql
-- shown TIMESTAMP, request VARCHAR, advertiser INTEGER, visitor INTEGER, site VARCHAR,
-- browser VARCHAR, cost DOUBLE, visible BOOLEAN, revenue BIGINT
SELECT count(*), sum(revenue) FROM t WHERE browser = 'Safari' AND visible;
SELECT sum(visitor) FROM t;
SELECT count(*), CAST(round(max(c)) AS BIGINT) FROM (SELECT sum(cost) AS c FROM t GROUP BY site, browser);
SELECT count(*) FROM t WHERE site LIKE 'news.%' AND cost * 1000 > 5;
SELECT count(*), max(advertiser) FROM t WHERE request LIKE 'ab%';
SELECT count(*), max(n) FROM (SELECT count(revenue) AS n FROM t WHERE advertiser NOT IN (1, 2, 3, 5, 8, 13) GROUP BY extract(hour FROM shown));
SELECT sum(CASE WHEN lower(browser) IN ('chrome', 'edge') THEN 1 ELSE 0 END), sum(visitor % 16) FROM t;
```
