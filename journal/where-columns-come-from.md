# Where a result's columns come from

This extends [what-a-step-takes](what-a-step-takes.md).

## Problem

Five levels of rows gave a late update and a sound second update the same request. So every change to the rules moved the fault: a tester then found either a lost day, or a workflow that was refused though it ran in order.

## Options

None was timed.

| Option | |
|---|---|
| Judge by the order in which keys were first seen | On paper it fails both ways. Two feeds that are loaded and then applied in turn have the order of two overlapping days, the second of which undoes the first. Sign-ups that run within an update have the order of a late day |
| Count at run time which files gave rows | It would settle every filter on a stored column, but no update. It needs a count for each file in every checkpoint, and refuses only after the job has run |
| Keep each column's origins in the manifest | A public format would grow with each step, and the seal could not check it |
| **Each reservation says how its inputs' columns reach its result** | Chosen |

## The record

The client follows the plan's columns from the scans to the result (`client.columns`), and sends a `ColumnRecord`. Each way has a `Passage`, which says whether rows are filtered, tested against others or united
with others, and whether the value is combined, compared or computed. `ColumnTrace` joins the records of several jobs with the same rule. A job without a record may do anything to any column.

`LostUpdates` is asked about an old input beside rows of the newest version. It is stale in four cases.

1. An old value of a column comes back to that column and can win there, and the column has changed since. A sum keeps the current value, and so does `max` against a plain copy.
2. Current rows are dropped, and rows with old values may stand in for them. A summary of the table stands for no row.
3. It can win in a column that has changed, and an input whose path differs only in its numbers was made later and has been applied.
4. The current rows go through an inner join, and the input has the table's old keys.

The record also names the columns that are constant, and the constants that a scan asks for. A result that holds only another value is not among the job's sources (`StoredValues`), provided that some other
result holds the one asked for. A late copy with `WHERE batch = 1` is then refused as any late copy is, and its day can be run again.

## Wrong guesses

`DailyUpdatesTest` runs about 35 workflows of real SQL on a cluster, which are all that testers had found and their neighbours. Each runs in turn, overtaken, and in a seeded order.

- **Only values that came from the table can be stale.** Running a day again would set the same values, so a refusal seemed to gain nothing. But day 1's balance then replaced day 2's with exit 0, which the levels had refused. That gave the third case.
- **The third case holds for any column.** A day that recomputes a column from yesterday's lookup could then never be added late.
- **Any old input that gives rows is stale.** New rows that take only a score from yesterday's model count as the model's rows.
- **A literal is a literal.** SQL turns a row of constants into `VALUES`, and a date may be a cast. Seven shapes lost a day or stood still until those counted.

## Cost

- A reservation grows by about 11 bytes for each column that it copies, up to 16 KiB. A wider plan sends no record, and is guarded as unknown.
- The state keeps the latest 4 MiB of records, beside the lineage's 24 MiB. Results that have lost theirs are guarded as unknown.
- An HTTP client that sends levels and no record is refused in some cases that the fifth proof used to pass.
- Some sound workflows are still refused, since a late step has the same plan: an [inner join with yesterday's keys](bugs/append-with-yesterdays-lookup-is-refused.md), and an upsert whose rows took a column from an older version of their table.
