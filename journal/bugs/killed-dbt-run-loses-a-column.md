# A dbt run that was killed during a change of type lost the column's values

**Found by** the model that fixed dbt's other changes, by reading the adapter.

**How it showed.** With `sync_all_columns`, a table was put in the state that a kill before the last step leaves. The
next run succeeded, and the old rows had nulls in that column.

**Cause.** dbt-trino copies the column to `NAME__dbt_alter`, drops it and renames the copy. The next run took the copy
for a stray column and dropped it.

**Fix.** Before they compare columns, the example's macros rename such a copy if its column has gone, and otherwise drop
it.

A tester of the clients, also a model, broke that twice. A killed run's `DROP COLUMN` that a frozen gateway held came after the retry, and
erased the column. And a model that reads the column from its own table failed before the repair. So the change is now one commit: an
`ALTER TABLE` where the type widens, and otherwise a replacement of the table.

**Test.** `check_features` and `check_failed_runs` in `verify/examples/check.py`, with the real dbt.

**Cost.** One more query of the catalog for a model with `on_schema_change`. A table that is replaced loses its history.
