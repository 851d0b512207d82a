# Grouping below the join

## Problem

The nightly job joins 40M clicks with 1M billing rows and groups the result. Broadcasting billing
makes every worker fetch and hash 1M rows. That is tolerable on 16 workers, but with hundreds of
workers that each read a few megabytes of clicks, the table costs more than the input. Partitioning
the raw clicks instead moves all 40M rows, and sends the hottest account's to one task. Both
objections came from arithmetic, before any run.

## Options

1. **Broadcast**, then a partial aggregate, an exchange and the final aggregate. Three stages, one
   after another, since the table must be written before the scan starts.
2. **Group the clicks first**, by the join key and the group's keys. The exchange partitions by the
   join key alone, so one stage finishes the groups, joins them and aggregates again. Billing is read
   once, beside the clicks. `sum(bytes * rate)` becomes `sum(bytes) * rate`.
3. Partition the raw rows. Not measured.

Seconds from submit to manifest for 3 GB of CSV, on 16 warm workers pinned with the store and three
schedulers to 16 cores, run alternately. Other work kept the 32-core machine's load average above
50, so only the comparison means much.

| | Run 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Group first | 2.2 | 1.5 | 2.1 | 1.8 |
| Broadcast | 2.3 | 3.3 | 2.6 | 2.0 |

Both outputs had the same digest as DuckDB's. The first run on cold workers, grouping first, took
4.6 s.

## Choice

Group first when the left side is over eight times the right and the right is over 1 MB. It won each
pair of runs, and its cost does not grow with the number of workers. Broadcast stays in the product,
for small tables and for joins with no aggregate above them; `On.broadcast()` forces it.

The rewrite must not change a digit or add an error. So it takes only counts, extremes and exact
sums, a product only if its type cannot round or overflow, and only left expressions that cannot
fail, because below the join they also see rows with no match. Sums of doubles are left alone.

There are no statistics, so it also fires when the keys turn out nearly unique. The price is then a
hash table that removes nothing.
