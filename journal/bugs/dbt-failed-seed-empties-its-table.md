# A dbt seed that failed left its table empty

**Found by** a tester, a model that wrote none of the code, whose part was the clients.

**How it showed.** A seed gained a rate that its column could not hold. `dbt seed` failed, and the table had no rows.

**Cause.** dbt-trino drops the table, creates it and inserts in batches.

**Fix.** The example's macros load a table with a new name, and replace the seed's table from it in one statement.

**Test.** `check_failed_runs` in `verify/examples/check.py`.

**Cost.** A seed's rows are written twice, and it takes three more statements.
