# Exact percentiles from sorted runs

**The problem.** A percentile grouped by each value, sorted those groups and ran a window over their counts. Where nearly all values differ,
that took 1.6 µs of CPU a row. Two percentiles of 16 million rows in 200 groups took 8.6 s on four cores, and DuckDB took 0.22 s.

## Options

Only the last was built, so the others' faults are reasoned.

| Option | Why not |
|---|---|
| A list of values for each group, as in DuckDB | One group can outgrow a worker. And a thousand different latencies in a trillion rows would all be shuffled, where the old plan shuffled a thousand |
| Group by a value's high bits, as distinct counts do | Doubles still get a group each |
| Count in bins, and scan again for the bins that matter | Two scans, and twice the old cost where groups are many or values lie close together |
| Sort raw rows by group and value | About 150 ns a row, and nothing shrinks before the exchange |
| **Each task sorts and tallies a group's values into a run, and one task searches all of a group's runs** | |

- A run is the partial state of an ordinary aggregate, so other aggregates need no copy of the rows. A table is passed on once a group has 262,144 different values.
- Values are stored as steps, in pages of 64 whose headers give their range and rows. Those latencies took 1.2 bytes each, where they had taken 3.3.
- The runs are sorted by group onto a window's tape, which spills. The search narrows a range of values by histograms, in a fixed amount of memory, and passes most pages unread. It never merges the runs.
- I first meant to stop there. But on paper, a million different values in 40 TB would have sent 400 GB to one task, which the old plan had tallied in parallel. So a large input is first exchanged by 256 slices of its values' hashes.
- Text, wide decimals and instants keep the old plan. Both plans take their ranks from `Place`. A materialized view still stores each value with its count.

## Figures

Seconds on four cores of a loaded machine, as medians of three runs, or two for the old plan.

| | Rows | Old plan | Runs | DuckDB |
|---|---|---|---|---|
| Two percentiles in 200 groups | 16 million | 8.57 | 0.56 | 0.21 |
| | 50 million | | 1.03 | 0.66 |
| One median of doubles | 16 million | | 1.12 | 0.95 |
| | 50 million | | 3.91 | 2.25 |

## What is left

One task still reads all of a group's different values. For that one median it took 2.4 s of the 3.9. Thinned copies of the runs could bound the answer first, so that
parallel tasks drop nearly all values. The plan with slices was tested, but not timed.
