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

The client follows the plan's columns from the scans to the result (`client.columns`), and the log keeps the answer as a `ColumnRecord`. Each way has a `Passage`, which says whether rows are filtered, tested against others or united
with others, and whether the value is combined, compared or computed. `ColumnTrace` joins the records of several jobs with the same rule. A job without a record may do anything to any column.

`LostUpdates` is asked about an old input beside rows of the newest version. It passes only if all of these hold.

1. Current rows are dropped for nothing but their own values, and no other rows join them after that, unless the filter is a retention.
2. No old value comes back to its column and can win there, if the column has changed since. A sum keeps the current value, and so does `max` against a plain copy if the column has only grown.
3. No old value comes back in rows of its own, if current rows are dropped or some have been deleted since.
4. It can't win in a column that has changed, if another input was staged later and has been applied.
5. No later step drops rows, if the old input alone gave a column. It may if that column is kept, no old value comes back, and only the table's rows have changed since.

A job with no record must keep every row and only join the old input, and the table's levels must show that only its rows have changed.

The record also names the columns that are constant, and the constants that a scan asks for. A result that holds only another value is not among the job's sources (`StoredValues`), provided that some other
result holds the one asked for. A late copy with `WHERE batch = 1` is then refused as any late copy is, and its day can be run again.

## Wrong guesses

`DailyUpdatesTest` runs about 35 workflows of real SQL on a cluster, which are all that testers had found and their neighbours. Each runs in turn, overtaken, and in a seeded order.

- **Only values that came from the table can be stale.** Running a day again would set the same values, so a refusal seemed to gain nothing. But day 1's balance then replaced day 2's with exit 0, which the levels had refused. That gave the fourth rule.
- **The fourth rule holds for any column.** A day that recomputes a column from yesterday's lookup could then never be added late.
- **A literal is a literal.** SQL turns a row of constants into `VALUES`, and a date may be a cast. Seven shapes lost a day or stood still until those counted.
- **The harmful shapes can be listed.** The first form passed whatever it did not know to be harmful, and a tester lost rows in four ways within 20 minutes. The first rule now says what is safe, and `LateStepsTest` has those shapes.
- **The exceptions can be wide.** A second tester [lost changes through five of them](bugs/record-of-columns-passes-five-late-steps.md), and each was narrowed.
- **The client can send the log's own message.** Protobuf then printed four lines of warnings for every query that read an output, so the request has JSON.

## Cost

- A reservation grows by about 11 bytes for each column that it copies, up to 16 KiB. A wider plan sends no record.
- The state keeps the latest 4 MiB of records, beside the lineage's 24 MiB. Results that have lost theirs are guarded as unknown.
- An update with no record is refused after any change of values in place, which the fifth proof used to pass.
- Some sound workflows are still refused, since a late step has the same plan. They are those that take columns from an old input and also drop current rows for the sake of other rows, as do an upsert and an
  [inner join with yesterday's keys](bugs/append-with-yesterdays-lookup-is-refused.md).
