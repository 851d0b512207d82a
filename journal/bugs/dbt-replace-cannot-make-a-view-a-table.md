# A dbt view could not be made a table

**Found by** a tester, a model that wrote none of the code, whose part was real use.

**How it showed.** With `on_table_exists: replace`, the run failed with "is a view, which only its like can replace".

**Cause.** dbt-trino sends `CREATE OR REPLACE TABLE`, whatever has the name.

**Fix.** For anything but a table, the example's macros build under another name and rename, so a failed build leaves
the view.

**Test.** `check_failed_runs` in `verify/examples/check.py`, with the real dbt.

**Cost.** The name is missing for a moment, once.
