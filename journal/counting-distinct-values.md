# Counting distinct values, and joining with a large table

Two shapes of `bench full-size` were far from the limit that their bytes set. All figures are single
runs on four workers, with no faults, on a shared machine.

## Distinct counts

`count(DISTINCT user_id)` in 16 groups took 2.3 times its limit at 3 GB. It grouped by the user as a
further key, so nearly every input row became a row of a hash table and of the exchange. Each carried
two text keys and the states of three other aggregates: 40 bytes, where 4 would name the user.

| Option | |
|---|---|
| Give the other aggregates their own copy of the rows | Narrower rows, but still one hash table entry and one exchanged row for each pair |
| Group by the value without its low 6 bits, and OR a 64-bit word | No new kind of state. But a worker's 2.5 million rows fall into 12.5 million such groups, so it saves nothing until a worker has far more |
| One set for each group | A set has no bound, so it can be neither spilled nor shared among tasks |
| Group by the value without its low 16 bits, and keep those as a list or a bitmap | Chosen. 12,000 groups of at most 8 KB, and at most 2 bytes a row |

Only the last was built. At 10 GB it took 1.28 times the limit, and exchanged 2.4 bytes for each input
row. Scattered ids fall back to a group for each value, with no array. Text and other types are still
grouped whole.

A full table used to keep its groups and spill only new ones, which is unsafe when a group can grow
from 2 bytes to 8 KB. Such a table is spilled whole instead. Its spilled rows must then be states, so
these aggregates always go through an exchange, even in a job of one task.

## The large join

| Step | Input | Times the limit | What changed |
|---|---|---|---|
| At first | 3 GB | 2.54 | The left side was small enough to go unmeasured, so four tasks each got 1.1 GB of table and spilled |
| The right side's size counts too | 10 GB | 1.52 | No spill; 69 tasks |
| A reserve for the table | 10 GB | 1.51 | 33 tasks. The join fell from 14.2 to 11.8 s, and noise elsewhere took the gain |
| A block stores its few different texts once | 10 GB | 1.43 | Billing's exchange fell from 750 to 230 MB |

I expected the scan to be waiting for its uploads, but those already run beside it. What is left is the
join's own cache misses, which no link overlaps, and the last segment's upload at the end of each scan.

A join table also keeps a byte for each row of a text column with few values. Copying two short strings
out of a million rows had been a quarter of the samples in a profile of the join and count above, and
became 7%.

## The join that took as long at a tenth of the size

On 32 workers the large join's stage took 12 s at 100 GB and nearly as long at 10 GB. I suspected hot keys
or too few tasks. The timeline of a 10 GB run showed neither.

| Cause | Seconds of 26 | Remedy |
|---|---|---|
| The 33 tasks would have ended after 5 s, but were split into 89 pieces, and each piece built its table of 1.5 million rows again | 2.2 | The planner sets the least piece from the measured sizes of both sides |
| Billing went through a level of mergers, to save 2,000 reads that a fleet of 32 could well afford | 2.0 | The budget of reads is never less than that of 256 slots |
| Building the table: arrays that grew and were copied, a hash table that doubled 14 times, and text that was stored twice | Much of the other 5 | Below |

A table now takes all its rows first, into arrays that are sized from the segments' notes, and is indexed
afterwards. That is when it can see whether its keys lie close together. If so it has no hash table, but a
bit for each value in their range, with a running count in each word. A plain array of the range would be
quicker still for a broadcast table, but a partition has only a 32nd of the ids, and one structure serves both.

The join of four dimensions had another fault. To keep its batches small, each probe measured the left
rows, and measuring them copied out the text that earlier joins had only picked from a dictionary. The
grouping then hashed and compared that text. Those were a tenth of the workers' samples, and a probe of
unique keys now skips the measure.

These are three runs of each, in turn, at 40 GB on 32 workers of a quiet machine, with one worker cut off. The
later commit also has a quicker command, CSV reader and heap, so not all of the gain is the join's.

| Median (worst) | Before | After |
|---|---|---|
| Times the limit of 17.9 s | 2.00 (2.54) | 1.64 (1.65) |
| Seconds for the join, with any mergers | 10.0 (17.6) | 5.4 (5.4) |
| GB of clicks exchanged | 2.93 | 1.96 |

The goal of 1.5 needs 2.6 s more. Of the 11.5 s over the limit, 4.7 pass before the first click is read: the
command, the workers' starts, and billing's scan in code that is not yet compiled. Three things were tried
for the rest on a few workers of a very busy machine, and none was kept.

| Tried | Result |
|---|---|
| Sorting the clicks of each bucket by account, as totals are | 29% fewer bytes, and 0.5 s less CPU in each join task. But the sort took 0.75 s more in each scan, during which its link idled. It might win if it were spread over the scan |
| Less inlining and unrolling | The compiler took a fifth less time, and the scan lost as much |
| Partitioning without waiting for billing's measure | Not built. It would save under a second, and a wrong guess would shuffle all the clicks |
