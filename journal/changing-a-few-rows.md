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
such piece, which takes about 2 s. `optimize` leaves a partition alone if it could not make fewer files, or it would never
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

## What went wrong

- The first version that I shared failed any `MERGE` whose later stages a worker planned. The code named a constant of a class
  that needs Iceberg's library, which planning workers lack. Tests in one process have the library everywhere, and the system
  tests' tables were too small for a second round. The benchmark found it, and `DeleteFilesTest` now has such a table.
- The table checker's first run with delete files passed, but saw only eight. Its files had one or two rows, so nearly every
  change took most of a file. Half of its inserts now have ten rows for one partition.

## What is left

- If the source's keys don't fit a worker, the semi join exchanges the table once, with all the columns that the statement
  keeps. That starts at some tens of millions of keys. The cure is to join only keys and positions, and to fetch the old rows
  by a bitmap, as the rewrite does.
- A key that can fail, such as a cast of text, is not used to drop rows early.
- A `MERGE` that keeps some columns reads them twice: for the new rows, and for the rewrite.
- A table with `sorted_by` is sorted again as it is rewritten, although each file is in order.
