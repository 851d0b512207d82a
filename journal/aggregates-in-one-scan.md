# Distinct aggregates, percentiles and subtotals in one scan

## Problem

Each distinct argument had a grouping of its own, and the groupings were joined. So `count(*)` beside
`count(DISTINCT user_id)` scanned and joined the clicks twice, and a scan is what a job pays for.
Medians and `string_agg` had to be added without holding a group's values in memory.

## Distinct values

| Option | Why not |
|---|---|
| A set of values in each group's state | One group can outgrow a worker, and the table spills only whole groups |
| One grouping for each argument, joined | It was the old plan |
| Group by the keys and the value, then by the keys | Chosen |

Counts, extremes and exact sums ride along in the first grouping and are joined in the second. Where
that is not enough, as with two distinct arguments or an average, each row is copied, and each copy
is null in all but its own columns. The copies come from a broadcast join with a few constant rows,
so the engine needed no new operator. Subtotals use the same copies, of the finest groups if they can.

These are seconds of CPU for 8 million clicks in one process, with input from memory, on a shared
machine.

| | Joined groupings | One scan |
|---|---|---|
| A count, a distinct count and a sum, after a join | 8.7–8.9 | 6.4–7.9 |
| Two distinct counts and an average, with no join | 3.2–3.3 | 5.7–7.8 |

The second is a loss in CPU, which I had not expected: nearly every user is a group, and every group
now carries the columns of the other copies. We accept it because a worker's link is slower than its
core. At 625 Mbit/s those 600 MB take 7.7 s to read, and the old plan read them three times.

`distinct.DistinctComparison` in `verify/alternatives` writes the old plan out as SQL, and runs both on
today's operators and on narrower rows. Distinct integers are now [kept in sets](counting-distinct-values.md).
In the two rounds after the first, on a shared machine, the first question took 3.3-3.6 s of CPU with joined
groupings and 1.8-2.6 s with one scan. The second still loses, at 3.3-3.7 s against 2.2-2.3.

## The other aggregates

| | How | Why |
|---|---|---|
| Percentiles | Count the rows of each value, then run a window over the counts | It is exact, spills, and sorts distinct values and not rows. Numbers and times have since got [a quicker way](percentiles-from-runs.md) |
| `string_agg` | A window that yields the text on a group's last row | A state that grows would overfill a table that is already full |
| `max_by` | The `max` of key and value, packed into one text that sorts | It needs no accumulator, so it merges, slides and breaks ties for free |
| Variance | Exact sums of values and squares | Welford's method depends on the order of rows, which checkpoints change |
| `approx_count_distinct` | HyperLogLog with 4,096 registers | Each group is counted at its full 4 KB from the start, for the same reason as `string_agg` |
