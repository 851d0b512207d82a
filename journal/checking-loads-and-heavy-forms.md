# Checking loads, delete files and the heavy forms

This also covers [small data in the log](small-data-in-the-log.md), [statements that gateways drive](gateways-drive-statements.md) and [the way from the scan to the table](the-stores-queue.md).
Two testers, both models that had written none of the code, read it and ran real processes for about 90 minutes, while it was still changing.

## What they found

| Find | State |
|---|---|
| A load that chose files by their time recorded a file and dropped its rows, if the same bytes were stored again meanwhile | Fixed |
| A transaction whose command was killed went on past the retry guard, and overwrote a correction | Fixed |
| A refresh of a view with no grouping doubled rows when a compressed copy of a file appeared | Fixed |
| Two loads put durations of different units into one column | A load now refuses them, as a view does. No tester has tried that |
| A view with an interval, stored at level 6, broke the listing of columns after a return to 0.6.0 | Fixed |
| No job ran with a P-521, Ed25519 or RSASSA-PSS key | [Fixed](a-crowd-at-the-door.md#what-boringssl-broke) |
| A dropped early merge of a query whose answer was in the log left its rows in the bucket for good | Fixed |
| A left join with a hot right key and one partition planned rounds until it failed | Fixed by joining it unshared. No tester has tried that |
| A load fails if none of its new JSON files has an optional key | Fixed later, for a source that an earlier load has read in the same way |

All nine were in new code. Three came from a check that had always seen all of a table's files, and now sees only the new ones.

Their other runs gave no wrong row. They had 49 jobs with early merges and 42 random heavy queries against DuckDB, about 375 racing loads and changes against a serial model, 74 commits and 195 reads with TLS, three restores,
and the upgrade from the real 0.6.0 and back. Many ran with workers, planners or the leader killed. **The last build had little of that racing.**
They did not try MinIO, five schedulers, a leader that is cut off, a full budget for the log, a crowd of workers, or hot keys at the default speed of a link.

## Tests that a second reader found weaker

| Test | How |
|---|---|
| `RefreshTest`, stored parts through a level | It tries up to nine seeds until two refreshes have a level of mergers, where its two fixed ones both had to. Every answer is still checked |
| `MergeTest`, a part that fits its worker | It bounds a part's bytes and no longer its groups, though a slow read keeps them all |
| `RandomPlanTest` | Its old cases no longer reach a level of mergers. Six new seeds do |
| `GatewayLimitsTest` | It fetches in another order to beat an expiry of 2 s, and waits for a result to be pruned |
| The unit tests of tables | They write as level 7 does, and no longer as level 6 |
| `UpgradeTest` | It no longer repeats only the beginning of a file |
| `TransactionsTest`, a lost object | The object goes before the next phase is planned, and not after |
| `CommitRecords` | It accepts an unchanged head |

Nobody else has read the simulator's new exemptions for answers in the log closely, nor the changes to `ResumedJobsTest` and `ForgottenSendsTest`. Many new tests of loads, small data and heavy forms were not seen to fail without their change.

## Leads

These were not shown.

- Nested Parquet values whose spelling as JSON depends on all files may differ between loads.
- `mayfly wait`, long after an ordinary conflict, may make a try that is not guarded.
- A round of planning that adds no stage should fail at once, and not after 256 stages. In the test kit it never ends.
- `mayfly wait` prints a path for a query whose answer is in the log, which `get` and `rm` refuse.
- A materialized view over a removal of duplicates took 124 s against 47 s for the query, once, under faults.
- pyiceberg read some null maps and lists inside rows as empty. It may be at fault itself.
