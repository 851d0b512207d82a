# Checking the first fixes of 0.6.0

## What they cost

5d22c275 and 19cca3c9 ran alternately on a quiet machine with 32 cores. Each statement's figure is the mean of ten `mayfly sql` commands on a cluster that `up` had just made.

| | 0.5.0 | With the fixes |
|---|---|---|
| `bench full-size --size 10GB`, s | 12.8, 10.8, 11.0 | 12.5, 10.8, 10.9 |
| A one-row `INSERT`, ms | 937, 926, 930 | 1,087, 1,064, 1,126 |
| A sum of those rows, ms | 1,775, 1,622, 1,651 | 1,750, 1,737, 1,768 |

The insert is about 17% slower. Which fix costs that has not been measured.

## The testers' scripts

Of the 142 scripts of 0.5.0's bugs, 135 were right at fd3923c3. Five still show: [a corrected input](bugs/l3-retry-ignores-a-corrected-input.md), [the first clock](bugs/l77-first-clock-after-an-outage-fails-jobs.md),
[long constants](bugs/long-constant-beside-a-dictionary-fills-the-heap.md), [long arrays](bugs/element-of-a-long-array-costs-its-length.md), and `date_diff`, where Trino is wrong. One needs an unpacked release,
and the killed dbt run waits for a statement that the macros no longer send.

## The table checker

It does not pass. Seed 8101 made 1,405 commits under 48 faults at that commit, and it reported 30 violations. The same record was then judged with two changes, which nobody else has read.

| Reports | What they were |
|---|---|
| 24 about one table's rows and columns | Its model keeps columns through a roll-back. They all went once it restored them. It knows a snapshot only by its rows, so for two roll-backs the earliest matching state had to be chosen by hand. It should record the snapshot's commit |
| 2 about views | It ties a view's rows to the first refresh that fits a read, even if two do. They went once it did so only where one fits |
| 1 about a repeat | **Open.** Three sends of one keyed `MERGE` overlapped for 16 s. It committed once, but each was told that it was a repeat |
| 2 about a keyed file | **Open.** Its third statement read a table that its earlier one had written, and that other writers had changed since. It got [the new refusal](what-a-keyed-file-may-read.md), though that table was no staging table |
| 1 about a plain insert | It met a conflict, probably with a roll-back that changed the columns, and committed at its next try |

Two shorter runs on earlier commits also left one report unexplained: a `resume` was refused, and a later one committed. That table had been renamed away and back, which may be the cause.

## Leads that nobody has followed

The testers, which are models, left these.

- `SET SESSION mayfly.max_cost = .5` is refused.
- On MinIO, commits stalled for over 50 s while single nodes were killed in turn. One later run did not repeat it: with eight kills among four nodes, the slowest of 115 inserts from one client took 10 s.
- By reading, a plain `up` after a reboot drops `--set` and `--worker-sizes`, only the leader's disk reserve refuses jobs, and an emptied disk may block the repeat of `member grow`.
- By reading, a plan's lists of equality deletes grow with the square of the commits.
