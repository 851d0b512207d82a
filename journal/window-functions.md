# Window functions that checkpoint and spill

## Problem

Sessions, funnels and "the last event of each user" all need windows, and none ran. A worker has 2 GB
and may be stopped at any step, and one account can have millions of rows. So neither a partition nor
a frame may have to fit in memory, and no step may pass over a whole frame.

## The operator

| Option | Why not |
|---|---|
| Hold each partition in memory | It fails on the hot key |
| Stream, holding only the frame | `count(*) OVER ()` and `lead` look ahead without bound, so it needs a store anyway, and every function must handle input that has not come yet |
| A segment tree over the partition, as in DuckDB | It reads at random, which costs a request for each row once it has spilled |
| Put the partition on a tape that spills, and move cursors forward along it | Chosen |

Only the last was built. Its price is that a large partition is written once more after the sort,
even for a running sum. A checkpoint holds the tape's newest rows, a few positions, and one partial
state for each aggregate. Older chunks are stored once and only named afterwards.

A sliding sum takes values back as they leave. That is usually unsound for doubles, but our sums are
exact, so only infinities and NaN need counting apart. A sliding minimum keeps the values that no
later one beats. On sorted data that is the whole frame, so they are on a second tape.

The operator knows frame sizes, a picked row, a dense rank, aggregates and joined text. Everything
else is an expression over those: `rank()` is one more than the size of the frame before the peers.

Calcite never learns that a window is there. Each call is an opaque scalar whose operands are its
arguments, keys and offsets, so Calcite resolves the names and checks the grouping, and no more.

## DISTINCT in a frame

A frame from the partition's start holds a value if it holds the first row that has it. So an earlier window
blanks the repeats, and the plain aggregate does the rest. That fails once the start moves, and "visitors in
the last seven days" was refused.

A table of counts for each value in the frame would need no more sorting. But it must fit in memory or be read
at random, and every checkpoint would hold it. Instead one window numbers the rows, and a second gives each row
the numbers of the nearest rows before and after with its value. A value then enters only if the one before is
outside the frame, and leaves only if the one after is. The operator has no new state, and the price is two more
sorts. Only this way was built, and it was not timed. The last sort breaks ties by the row's number, so that the
numbers stay true. `string_agg(DISTINCT x)` is still refused there, since a value's place in the text would move.

## Ties

A query that is used twice is computed twice, and both runs must number tied rows alike. The sort
breaks ties by every column, so the planner does not prune columns through a window. The front end
passes it only those that the `SELECT` reads.

## Speed

I expected the operator to dominate, since it works a row at a time. Sorting took about 60% of the
samples instead, mostly in comparing boxed row numbers. Runs are now sorted as longs that hold a
key's bits and the row's number. A `lag` and a sliding `max` over 8 million clicks fell from 7.9 s of
CPU to 4.1–5.5 s, in one process on a shared machine. Merging the runs is now the largest part.

One partition of 20 million rows, with a sliding hour, took 15.5 s on workers that live for 6 s. It
was resumed three times, and agreed with DuckDB.

## Checks

6,000 random queries on 40 rows and 150 on 30,000 rows with a heap of 1 MB ran against DuckDB, all
with seeded kills. One differed. In seed 4880 DuckDB gives 2.5 for a maximum over a partition that
holds 3.25. It gives our answer when that window is asked for without the query's other two.
