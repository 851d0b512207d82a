# Ordering joins with only file sizes

## The problem

SQL gives joins as conditions, in any order: TPC-H's `FROM part, supplier, lineitem` starts with a
cross product if it is taken as written. There are no row counts or distinct counts, only the sizes
of files.

## Options

None was timed against another; they were compared on paper, on TPC-H.

- Calcite's join rules need its metadata, which is compiled with Janino at start-up, and statistics
  that we don't have.
- Start from the largest table and always add the smallest connected one. In query 5 that joins
  `customer` to `supplier` on the nation alone, before `orders`, and multiplies every line item by a
  twenty-fifth of the customers.
- Assume a snowflake. The largest input is the centre, every other input hangs from the largest one
  that it has an equality with, and each branch is joined before it meets its parent. In query 5
  `customer` then hangs from `orders`, and the nation becomes one more key. Chosen.

It lives in the planner, after filters have moved, because that is where sizes are known. Joins that
already have keys, as those of the Java API do, are left alone. An equality that every branch of an
`OR` has is taken out first, or query 19 would have no key. `PlanShapeTest` checks that no TPC-H query
has a join without keys, other than with a subquery's single row.

## What it cannot see

Two large tables that share only a coarse attribute are joined on it, even if a path through a small
table is more selective.

## Sides from measured sizes

File sizes mislead in two common ways: a filter may keep a thousandth of a large table, and a Parquet file
of 18 MB may hold 20 million rows. Measuring the right side already stops the second from being broadcast.
But both then built the hash table from the larger side.

| Option | |
|---|---|
| Read row counts from Parquet footers on the client | Says nothing about filters or gzip, and adds requests to every submit |
| Measure both sides before any join is chosen | The left would have to be written out, even where it could have streamed past a broadcast table |
| Change sides only when both are being partitioned anyway | Chosen, and the only one built. Both exchanges exist by then, so it costs no bytes |

The order of several joins is still fixed before anything runs. Changing it later would mean writing out
every table before the first join. Large jobs with filters have since come to [read two footers of each table](joins-that-filter-scans.md).
