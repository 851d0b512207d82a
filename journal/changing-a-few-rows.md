# Changing a few rows

## The problem

Two testers, which were models, measured 0.6.0. A `MERGE` of 1,000 rows into 20 million wrote 572 MB, where Trino wrote
25 kB. A `MERGE` of 1% took 12.9 times the limit, because it stored the whole table three times: as the right side of its
join, in a union with the new rows, and in the exchange by partition. `optimize` took 12.7 times the limit, on three or
four tasks that exchanged and sorted rows which were already where they belonged.

So there were two wishes, delete files and a fast rewrite, and both need the same thing first: the positions of the
changed rows, found without moving the table.

## Finding the positions

`source LEFT JOIN target` builds its table from the target. It is now `source LEFT JOIN (target SEMI JOIN source)`. The
planner already broadcasts a small right side and lets its keys drop rows inside the Parquet reader, so no operator was
needed. I first did that only where the source's keys also narrow the conflicts, which left out keys of bytes or UUIDs, and
every `MERGE` with a subquery.

## From positions to files

| Option | Why it lost or won |
|---|---|
| Keep the anti join on path and position, and only drop the union and the exchange | Its tasks are planned before anyone knows which files have changed. A table with delete files would start a task in every slot to do nothing |
| Exchange the changes by file, and have each reader open its files | Hashing seven files to eight tasks leaves some with two and some with none, and such a task can't be split |
| Have the first scan write the files again as it goes | It would spare the second read. But it can't know whether a file changes until it has read all of it, and it works only while the join is a broadcast |
| **Gather a bitmap for each file, and then plan a plain scan that has those bitmaps as deletion vectors** | The scan could already leave out deleted rows, and be split and resumed. The same stage is all of `optimize` and of an erasure. It costs one planning task |

The planner needed one new thing, a result that ends in two sinks. The rewritten rows need no exchange, since a task reads
one partition's files in turn.

The updated rows are written apart from the others, so each change would have left a table more files than 0.6.0 did. The
planning task therefore hands the statement's small new files to the rewrite as more input.

A task makes at least one file, so speed and the size of files pull against each other. A change cuts a partition into
pieces of at least 32 MiB, and `optimize` into pieces of at least 64. So time falls with the workers only until each has one
such piece. `optimize` leaves a partition alone if it could not make fewer files, or it would never
be done.

## One delete file for each data file

| Option | Why it lost or won |
|---|---|
| One delete file for each task or partition, as Spark once wrote by default | It makes fewer objects, but nothing says which data files it concerns. Conflicts would go by partitions, and counts would need a scan |
| One more for each data file and change | A change writes least, but a scan after 100 changes makes 100 requests for each file |
| **One for each data file, which each change replaces** | A scan makes one more request for a file, however many changes it has had. A change writes that file's earlier positions again |

This choice made the commit small. A table is a set of pairs of a data file and its delete file, and hiding a row replaces
one pair by another. Conflicts, the net commit of a transaction, the guard of a retry and the undoing of a compaction were
all written as differences of sets of files, and needed only the new element. A refresh and a resume already compared all
that a task is told of a file. `count(*)` is still answered from the head, since no position is hidden twice.

Two things in Iceberg's library were in the way. Its rewrite refuses to add a delete file unless it removes one, and to add
more rows than it removes, and undoing a compaction does both. So every compaction is now a row delta whose operation is
renamed afterwards. And its scan, which read other engines' tables, keeps only some of a delete file's bounds, whereas
Mayfly keeps checksums there (that is from my memory of its source). So the one scan for both kinds of table is Mayfly's own,
with an index of delete files that follows the specification. The tests of the tables that Spark wrote passed unchanged.

## Erasure

An expiry with a threshold of zero compacts the files that hide rows and expires in one commit. Its only check is that the
head which results hides no row. That covers a delete file that came after the planning, and also a table that had none then.
With `retain_last` it compacts nothing, since the kept snapshots have the rows anyway.

An `optimize` used to count as keeping all rows, so that an expiry spared the failed jobs that had read the earlier files.
One that drops a delete file no longer does, or such a job would hold hidden rows in the bucket for a day.

## What it gains

`python verify/changes/measure.py ./mayfly --rows 14 CASE` ran three times on each version, in turn, on a machine of 32
cores that did nothing else. Each cluster had 8 workers on 10 cores, with Lambda's links and S3's delays. Two ran at once for
the old version and three for the new. Every answer was checked against DuckDB's. The limit is DuckDB's time for one rewrite, which
is about half of what it was on the testers' busy machine, so the old ratios are higher than theirs.

| Case | Before, s | After, s | Limit, s | Times the limit | MB written by all stages |
|---|---|---|---|---|---|
| `MERGE` of 1% into 14 million rows | 25.5 to 27.3 | 7.7 to 8.2 | 1.5 | 17 to 18, and now 4.9 to 5.3 | 3,140, and now 400 |
| The same with delete files | | 4.2 to 4.4 | 1.5 | 2.6 to 2.9 | 19.8 |
| `MERGE` of about 1,000 rows, with delete files | | 2.1 to 2.4 | | | 0.61 |
| `optimize` of 7 million rows | 21.1 to 22.0 | 2.5 to 2.7 | 0.65 | 32 to 35, and now 4.0 to 4.2 | 253, and now 192 |

These include [zstd and the quicker writer](fewer-bytes-in-tables.md), and I did not time the parts apart. By bytes, zstd is a
factor of 1.3 and the plan the rest.

**The goal of twice the limit is missed.** Of the `MERGE`'s 7.9 s, the rewrite takes 3.4 to 3.8, the first scan 1.4, and a dozen
short stages about 2.8. Those stages and the commit are a fixed cost, which a larger table would hide. The rewrite is not: a task
takes 1.8 µs a row, where the reader and the writer alone take about 0.45 once they are compiled. I have not profiled a worker to
see whether the rest is compiling, sending or waiting for the last row group's upload. Nor have I measured other numbers of workers,
faults, or Trino's time.

Trino 434 and Spark 4.1.2, through the gateway's catalog, gave Mayfly's counts and sums for four tables that had been deleted from,
updated and merged into: a sorted one, one whose partitioning and codec had changed, one made in a transaction, and one that had
been erased. pyiceberg reads such a table in `PyicebergTest`, after a compaction has been undone.

## What went wrong

- The first version that I shared failed any `MERGE` whose later stages a worker planned. The code named a constant of a class
  that needs Iceberg's library, which planning workers lack. Tests in one process have the library everywhere, and the system
  tests' tables were too small for a second round. The benchmark found it, and `DeleteFilesTest` now has such a table.
- The table checker's first run with delete files passed, but saw only eight. Its files had one or two rows, so nearly every
  change took most of a file. Half of its inserts now have ten rows for one partition. A second run, with no faults but a lost
  log, passed too and saw 15. That is still few, so `RandomChangesTest` is the stronger check.
- My first test that an erasure ends kept work passed without the rule that it was for, since an earlier snapshot of the same
  expiry already counted. It now expires those first.

## What is left

- If the source's keys don't fit a worker, the semi join exchanges the table once, with all the columns that the statement
  keeps. That starts at some tens of millions of keys. The cure is to join only keys and positions, and to fetch the old rows
  by a bitmap, as the rewrite does.
- A key that can fail, such as a cast of text, is not used to drop rows early.
- A `MERGE` that keeps some columns reads them twice: for the new rows, and for the rewrite.
- A table with `sorted_by` is sorted again as it is rewritten, although each file is in order.
