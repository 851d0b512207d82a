# A dbt snapshot with `hard_deletes` failed if its `updated_at` was a date

**Found by** a tester of earlier fixes, a model, as a lead.

**How it showed.** The first run that found a deleted row failed: "The column dbt_valid_to is DATE, which can't hold 2027-01-09 20:36:20.125 UTC exactly".

**Cause.** The snapshot's columns of time take the type of `updated_at`, and dbt dates a deletion with `current_timestamp`.

**Fix.** The example's macros date it with `current_date` if the snapshot holds dates.

**Test.** The snapshot `by_day` in `verify/examples/run`. Two such snapshots were seen to fail with the real dbt before the fix.

**Cost.** A few more questions about the catalog for each run of a snapshot.

The same lead said that widening a column which sorts or partitions a table fails. It does not with the present macros: 18 models with seven changes of type all passed.
The model `retyped` now has both kinds of column.
