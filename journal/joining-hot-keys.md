# Joining hot keys where they are scanned

## Problem

`large-join` joins 12 billion clicks with 50 million accounts, and its condition stops it from grouping
first. On 256 workers 0.2.0 took 108 s, where the ideal is 48.9. The scan ended at 57 s. A level of mergers
then took 26 s to turn 44 GB into 40, and the join and the rest took 25 s more.

## The floor

That store moved about 2.7 GB/s. Reading 44 GB back once takes it 16 s, which with the scan's 57 s is
already 1.5 times the ideal. So dropping the mergers can't reach 1.3 by itself. Fewer rows must move.

The accounts follow Zipf 1.1. These figures are arithmetic, at 5.3 bytes for a shuffled row and for a broadcast one.

| Hottest keys joined in the scan | Their part of the rows | Still shuffled | Broadcast to 256 workers | Both, read at 2.7 GB/s |
|---|---|---|---|---|
| 10,000 | 74% | 16 GB | 0.01 GB | 6.0 s |
| 100,000 | 84% | 10 GB | 0.14 GB | 3.9 s |
| 1,000,000 | 91% | 5.8 GB | 1.4 GB | 2.6 s |
| 4,000,000 | 95% | 3.5 GB | 5.4 GB | 3.3 s |

The best is about a million keys, and the curve is flat around it. So a rough sample is enough.

## Options

| Option | Why not, or why |
|---|---|
| Group by the key and the condition's columns first | Not built. It fits only conditions whose columns have few values, and `bytes` has 200,000 |
| Each task finds its own hot keys and fetches their right rows | Not built. Every task would read from every bucket of the right side |
| Call a row hot if it matches a broadcast part of the right side | Not built. It saves a lookup, but a hot key with no match would be shuffled. Null is often one, and a filter on the right makes more |
| **A sample lists keys, and both sides are divided by that list** | Chosen. Any list gives the same answer, so faults, splits and a poor sample need no rules of their own |

It is made of the operators that were there. A count and a filter make the list, a semi-join picks the
right rows, and a left join with the list marks each left row. The one new operator, `Diversion`, writes the
unmarked rows to a second exchange. The planner then repeats all later steps of the scan's stage in the stage
that joins those rows.

A key is hot if the sample has it twice. A key that was met once saves about as many rows as it costs to send
to every worker. The sample keeps its raw keys, so its notes give both its rows and its different keys, and even
keys are rejected without another stage.

## No mergers for a join's rows

The model charged each joined row 500 ns, as if it were put in a table and written out. That called for 256
readers, and so for mergers to save their requests. But these rows only pass a table. The model now charges 40 ns,
lets the link, the core and the requests overlap, and lets several tasks share the segments of one range. That
needs no more reads of the left side. A level must promise to halve the time, since the store's limit is seldom set.
For 7 GB and for 44 GB in 1,000 segments on 256 workers it plans no level, and for 290 GB on 3,000 it plans one.

The 40 ns and the half are judgements. Twelve workers never had a level, so the runs below do not measure this change.

## Measurements

`./mayfly bench full-size --shape SHAPE --workers 12 --size 42GB --store-rate 10MB --seed 1`, whose ideal is 50.1 s.
Each figure is one run on 12 reserved cores, while the machine's load was 19 to 142. Every answer was exact.

| Shape, faults | Hot keys | Seconds | Against the ideal | Rows shuffled | GB written, read | The partitioned join |
|---|---|---|---|---|---|---|
| `large-join`, one silent cut | Before | 92.1 | 1.84 | 557 million | 2.25, 2.36 | 20.0 s |
| | After | 65.5 | 1.31 | 92 million | 0.69, 0.90 | 6.0 s |
| `large-join`, none | Off | 75.2 | 1.50 | 557 million | 2.25, 2.42 | 20.5 s |
| | On | 63.3 | 1.26 | 92 million | 0.69, 0.90 | 6.0 s |
| `even-join`, none | Off | 84.6 | 1.69 | 557 million | 3.28, 3.28 | 27.6 s |
| | On | 85.5 | 1.71 | 557 million | 3.29, 3.30 | 28.0 s |

The cut cost the first run about 8 s at the end of its scan, and the second far less, so the runs with no faults are
the fairer pair. An earlier run with hot keys and the cut took 69.8 s. With no skew the sample costs about 1%.

Finding the keys and picking their rows took 3.1 s, of which 2.0 s read the right side through the slowed store.
The right side is 21 times as large for each of 12 workers as for each of 256.

## What went wrong

- The first version lost the shuffled rows of an inner join whose sides changed places. So few were left that they became
  the table, and a table was read only from what a sink wrote. The comparison with DuckDB found it in its first query.
- The existing random plans never took the new path, because their tables are too small. `HotKeysTest` has
  its own queries, and asserts that most of them take it. 189 of them agreed with DuckDB under faults.
- Tiny tables were sampled whole, which made a funnel scan seven times instead of four.

## Left undone

Joined rows that are written out are still all shuffled, since only a job's last stage writes output. A scan that
diverts rows has no early merges, because a merge can't tell its two kinds of segment apart. Only the first large
join after a scan has hot keys.
