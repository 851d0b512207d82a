# A failed dbt model with a contract lost all its rows

**Found by** a tester, a model that wrote none of the code, whose part was real use.

**How it showed.** With the manual's `on_table_exists: replace`, a second run failed on a bad value, and left the table
with no rows and no history.

**Cause.** For a contract, dbt-trino sends `CREATE OR REPLACE TABLE t (columns)` and then an `INSERT`. No single
statement could declare `NOT NULL` and fill a table.

**Fix.** `CREATE TABLE AS` takes declared columns, and the example's macros send that one statement. See [the
options](../one-commit-for-each-dbt-change.md).

**Test.** `DbtStatementsTest.aTableWithAContractIsReplacedWholeOrNotAtAll`, and `check_failed_runs` in
`verify/examples/check.py`, with the real dbt.

**Cost.** Each project must copy the macros, since the adapter's first statement is sound by itself and the gateway
can't know that a second follows.
