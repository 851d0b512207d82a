# Where a result's columns come from

This attempt to extend [what-a-step-takes](what-a-step-takes.md) was built, and **undone** before any release. Its first commit is faea22a0, and its last 485ab48a. The classes named here are gone.

## Problem

Five levels of rows gave a late update and a sound second update the same request. So every change to the rules moved the fault: a tester then found either a lost day, or a workflow that was refused though it ran in order.

## Options

None was timed.

| Option | |
|---|---|
| Judge by the order in which keys were first seen | On paper it fails both ways. Two feeds that are loaded and then applied in turn have the order of two overlapping days, the second of which undoes the first. Sign-ups that run within an update have the order of a late day |
| Count at run time which files gave rows | It would settle every filter on a stored column, but no update. It needs a count for each file in every checkpoint, and refuses only after the job has run |
| Keep each column's origins in the manifest | A public format would grow with each step, and the seal could not check it |
| **Each reservation says how its inputs' columns reach its result** | Built |

## What was built

The client followed the plan's columns from the scans to the result. Each way said whether rows were filtered, tested against others or united with others, and whether the value was combined, compared or computed.
The log kept that record, up to 16 KiB a job and 4 MiB in all, and joined the records of several jobs. An old input passed if no old value of the table could come back in the place of a newer one.

The record also named the columns that were constant, and the constants that a scan asked for. A copy with `WHERE batch = 1` then counted as reading only that day.

It passed every script that testers had written until then, and about 35 workflows of real SQL in turn, overtaken and in seeded orders. That included
[two updates a day](bugs/second-update-of-a-day-is-refused-every-day.md), [yesterday's lookup](bugs/append-with-yesterdays-lookup-is-refused.md),
[a change in place](bugs/late-update-by-left-join-drops-a-day.md) and [a filtered copy](bugs/copy-that-filters-a-stored-column-drops-a-day.md).

## Why it was undone

Two testers in a row, both models, lost rows through it within minutes, in steps that the levels had refused. Each find was mended, but every mend was one more case. A refusal can be got round, and a lost row can't.

| What the testers found | Cause |
|---|---|
| A late copy that added subtotals dropped a day | Any grouping counted as keeping every row |
| A late inner join of one region dropped new rows | A second branch hid the join |
| A late upsert of an aggregated row undid an update, and a late roll-up dropped a row | A summary was taken to stand for no row |
| A late `FULL JOIN` brought back a deleted row | Deleting rows was no change of a column |
| `max` over an old copy undid a debit | A plain copy was thought never to win |
| `staged/mon` set a value over `staged/tue` | Days were told by the numbers in their paths |
| A flag from a left join dropped new rows in the next step | The record did not say which columns a filter reads |
| An update undid a correction of old days | Any lower bound passed for a retention |
| A [shared constant](bugs/shared-constant-hides-a-rival-day.md) hid a rival day | Such results passed for the parts of one day |
| An update was refused around an append with a retention, or before a step that removed duplicates | The same plans can be upserts |
| An update of a very wide table was refused | It had no record |
| Two postings a day were refused for good | Sums by key counted as copies |
| A query of 2,000 columns ran the command out of memory | Each step held the square of its columns |
| Every query of an output printed four warnings | The client started protobuf to build the record |

## What stays

`DailyUpdatesTest` and `LateStepsTest` hold the levels to these workflows on a real cluster. What the levels get wrong is marked there.

The part on constants only removes sources that give no row, and no tester broke it. It could be tried again alone. The rest would also need the columns that each filter reads, and an oracle that runs
random queries late and again from their first step, and compares the rows.
