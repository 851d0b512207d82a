# An unchanged dbt model failed under `on_schema_change`

**Found by** a tester, a model that wrote none of the code, whose part was real use.

**How it showed.** The second run of a model with a `timestamp` stopped with "New column types". With `sync_all_columns`
dbt rewrote the table.

**Cause.** dbt compares its temporary view, which has `timestamp(3)` or `smallint`, with the table, which stores
`timestamp(6)` and `integer`.

**Fix.** The example's macros compare both as a table would store them. Staging in a table would have done that too, but
an `append` model would then no longer read its target in its `INSERT`, which is what keeps a repeated run from doubling
rows.

**Test.** `check_failed_runs` in `verify/examples/check.py`, with the real dbt.

**Cost.** None.
