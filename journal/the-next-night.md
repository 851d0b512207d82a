# The next night reads only what is new

## The problem

The main job takes 213 s and $20 at 40 TB, and the workers' links allow no less than 171 s. Six of its seven
days were also read the night before. One day takes 24 s at best, so not reading the others is worth far more than any
tuning. The goals were a quarter of the time and a fifth of the bill, with a first night within 5% of the plain query.

## What to keep

| Option | Verdict |
|---|---|
| Each day's rows of the result | New prices would make them all stale, and a distinct count over a week is no sum of days |
| The result, updated from the differences between snapshots | A corrected raw file has no old version to subtract, and `max` can't be undone |
| **Each part's partial states, taken below the joins** | Chosen. Small tables are joined anew each night, and a changed part is simply replaced |

The planner's `EagerAggregation` already groups below one join, but only for counts, extremes and exact sums, and only when
sizes favour it. Its plan would also have flipped as tables grew, and taken all parts with it. `SplitAggregate` instead passes the *states*
through any number of joins, and merges them afterwards. That covers averages, variances, sums of doubles and sketches to the last digit. An aggregate of
the small table's values needs "this value, n times", which `WeightedStates` gets by doubling, so no accumulator had to change.

## How to store it

Only the last option was built, so the others have estimates.

| Option | Cost |
|---|---|
| Keep the scan's own segments | Nothing more on the first night. But 3,000 workers each meet most of a day's million accounts, so a week would be tens of gigabytes where 30 MB will do |
| Merge each part into objects of its own | One more stage on the critical path. Ten years of days, written by 64 tasks, are 230,000 objects, so it needs a second way of sharing out work, and compaction |
| **One set of segments for all parts, with the part's number as a key** | Chosen. It is written again each night, and one lost object costs all parts |

The stage that finishes the groups also writes them, in the exchange's own format and buckets. The next job adds those segments to its exchange as
if a task had written them. So the planner measures them, sizes the readers and adds mergers with no new code, and there is no new stage but the commit.
Writing them again costs no more than reading them, and the result is rewritten anyway. It also makes erasure plain: each refresh releases all that the last one stored.

## What makes a part the same

A part has a digest of its files, and of each filter that some row of it may fail. A clock is a constant in the plan, so nothing has to
track it. If it only chose files, it is in no digest. If it went into a value, the plan's fingerprint differs.

Checks that a job makes over all of a table's files don't survive being cut into nights. So a limit on bad records, and nested Parquet that is
spelled as JSON, mean a full scan, and Arrow's durations are refused.

## Results

`bench full-size --workers 8 --size 106.7GB --nights N` gives each worker the 13.3 GB that it has at 40 TB. These are single runs on
four cores of a busy machine, and every answer was exact. The ideal is 170.9 s for the week, and 24.4 s for a day.

| Faults | Seed | Plain query | First night | Later nights, s | Their time against the plain query | Their bill |
|---|---|---|---|---|---|---|
| None | 2 | 197.0 s | 188.1 s | 35.9 | 0.182 | 0.180 |
| 5% | 1 | 195.1 s | 186.1 s | 35.3, 36.0, 36.1 | 0.181 to 0.185 | 0.178 to 0.182 |
| 20% | 11 | 193.2 s | 188.4 s | 39.7, 37.7, 37.5, 38.0 | 0.194 to 0.205 | 0.225, a miss, then 0.190 to 0.199 |

At 5%, the later nights met only duplicates, which is why 20% was run. The miss had a frozen worker.

The first night is not really quicker than the plain query. That ran first each time, on a new cluster, and its scan took 7 to 10 s longer even
with no fault. The cause was not found. Against the first night, the later ones at 5% take 0.19 of both time and bill. With 14 GB the two scans
took the same, and the view added 2.6 s to 33.2 s, of which the commit was 0.7 s and the storing 0.5 s. That would be 1.4% of the full job.

A later night spends 2 s planning, 28.5 s until its scan ends, 3.7 s on the join and its 7 million rows, and 0.8 s committing.

**The goal of 45 s and $3.50 on 3,000 workers was not measured.** `RequestBudgetTest` plans both nights at that size from modelled segments. It finds no
stage of one task but the planning, and under 50 requests for each worker. Each worker would still pass on about 3 MB of groups, or 10 GB in all, and that
fleet's store moved 2.7 GB/s. A bill of $3.50 allows each worker 35 s, so expect it to be missed on that store.

## What went wrong

- Two distinct counts over a join were read in full. SQL copies each row once for each count *after* the join, so every key read both
  sides. The random model found it when a widened column changed the plan. The copies are now made first.
- A filter that can fail, such as `CAST(dt AS DATE) > current_date - …`, stays above a join. Its result was made a key, which put the clock in
  every part. The partition column is now the key.
- A scan that several groupings shared could keep no parts. A view's plan now shares only what has been grouped.
- A damaged part was first known by the text of the failure. A view can hide that text from its user, who would then have failed every night. The error now has a name.
- A refresh that found no change started no job. A tester had an older refresh commit after it, which brought back a deleted row. It now commits a head, with no worker.
- The same tester had an administrator refresh a view of `information_schema`, which stored names that its owner could not see. System tables are refused.
- Another engine's equality deletes carry a number that depends on the order of a listing, so their parts were reused only by luck.
