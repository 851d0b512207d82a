# What cheap checkpoints made needless

## Problem

Once [a checkpoint passes its groups on](early-merges.md) and carries a split's cuts, some rules might only be left over from large
saved tables. The leader had grown from 5,869 lines and 74 numeric constants to 7,270 and 100. I expected to delete several
hundred lines, and was wrong: nearly every rule still pays.

## The rehearsal stays

A short scan flushes only at its end, so it still waits for [the compiler](smaller-partial-results.md#the-compiler-was-most-of-the-cost).
These are the seconds until the scan ended in `bench full-size --workers 8 --faults 0%`, on twelve cores of a busy machine.

| Input | With the rehearsal | Without |
|---|---|---|
| 5 GB, three seeds | 9.9, 9.8, 9.8 | 10.2, 10.2, 10.0 |
| 15 GB, two seeds | 25.7, 25.8 | 25.8, 26.3 |

## The saved table

`state.StateComparison` keeps the loser runnable, with a final aggregate's table in the partial one's place. It has one worker's
175 million rows. The machine was too busy for its seconds to mean anything.

| Checkpoints | Flushed: MB written, all for readers | Saved: MB written | Of those, for readers |
|---|---|---|---|
| None | 21 | | |
| 3 | 48 | 159 | 21 |
| 15 | 89 | 217 | 21 |

## Rules for stragglers

Each was switched off in `StragglerComparison`, over 110 pairs of a job and a trouble with ten seeds. The figures are the seconds
that this added to the median.

| Rule | Mean | Worst | Outcome |
|---|---|---|---|
| Invoke workers for the pieces while a cut is on its way | 0.04 | 4.0 at a failing store, and a gain of 1.8 at a slow one | Deleted |
| A backup that is ahead overtakes a healthy holder | −0.02 | 0.0 | Deleted |
| Cut a lost task before it starts again | 0.16 | 4.3 | Kept |
| Cut tasks that wait | 0.29 | 3.8 | Kept |
| A silent worker leaves its slot to its backup | 0.19 | 7.4 | Kept |
| A peer yields its slot to a backup | 0.27 | 29 | Kept |
| Count a backup's wait for a slot at all | 1.18 | 65 | Kept |
| Limit a stage's open remedies | 0.06 | 4.6 | Kept |
| Leave a standstill alone before the last wave | −0.01 | 0.1 | Kept, since it saves 1.7% of the bill beside a long call |
| Retire a worker that crawled | 0.00 | 0.8 | Kept, since real processes lost 24 s without it |
| Excuse a silence that is usual in the stage | −0.01 | 0.2 | Kept, since the model has no silence that all workers share |

## What was merged

- Three timers of 250 ms are one round of reviews.
- The look at the bucket after a loss and the probe for an outage are one look.
- A job's slot time is counted once, for its head start and for its rate of losses.
- `Workforce` only keeps workers. Its thirteen open fields are gone, and each part is given what it uses. That cost more lines than
  the merges saved.
- `HeldLease` has seven named stages and one flag, and its outbox has three states.

The leader ends at about 7,300 lines and 93 constants. Its growth is in new features, such as merges, the budget of reads and a job's
waits, and getting below the old size would mean giving those up.

## Two slots and a tiny query

The case that [once failed](the-price-of-stopping.md) was run again with lives of 10 minutes: a zstd file of 92 MB and a gzip file of 105 MB,
links of 2 Mbit/s, and a tiny query 10 s after the last. The job was exact in 710 s, with 28 yields and no failure counted. 0.2.0 took
925 s and did not fail at this size. The gzip file alone needs 418 s, so yields are still dear on so narrow a link.
