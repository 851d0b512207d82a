# Sharing one partition of a window

**The problem.** One task took each partition. A user with a fifth of the clicks held up sessions, and a window with no keys used one worker.

| Option | Why not |
|---|---|
| Number rows in each range, and correct them in a later stage | Every row of the hot key moves once more, and a `lag` can't be corrected by a number |
| The tasks that deal rows into ranges also send each range its neighbours' rows | Each dealer would send some for each of 4,096 buckets, since ranges are chosen only afterwards |
| Divide only the hot buckets | The two kinds of result must then be united, which moves all rows again |
| **Deal all rows into ranges as a sort does, and read them twice** | |

Only the last was built then, and [the third has since replaced it](hot-buckets.md) for windows with keys. The first reading notes each range's outermost rows, and the totals of its first and last partitions. The second borrows its neighbours' rows,
and starts from their totals. A row's number and its rank are counts, so they are totals too. Sums are exact, so the results are those of one task to the last digit.

It moves every row three times, so the planner first measures the exchange by keys, and divides only if the hottest bucket would take longer than all of that.
On four workers a fifth of the rows is not hot, and measuring alone took the stage of sessions from 1.8 s to 1.3 s, because that key got a task nearly to itself.

A `row_number` and a `lag` over 16 million rows with no keys took 6.9 s on four cores, of which the window's stage took 13.4 worker-seconds. DuckDB took 2.0 s.
The gain for a hot key needs more workers than that, and was not timed.

## The first rows of each key

A filter on `row_number` or `rank` needs no sharing. An operator before the exchange keeps a heap of each key's best values, and drops the rows that those beat.
It holds its survivors until it is full, since the latest row of a log in order of time beats every row before it.

The top five of 800 groups shuffle 16,029 of 16 million rows, and take 0.44 s to DuckDB's 3.0. The latest row of 2.8 million users still shuffles two thirds.
Removing 2% of duplicates gains nothing, so the operator rests where it drops under one row in 16.
