# dbt and Airflow

## The problem

The gateway had served Trino's drivers, but never dbt or Airflow. It refuses `START TRANSACTION`, and dbt wraps each model in a transaction on
most databases. So the guess was that the work would be transactions over HTTP, and then many small gaps in the SQL.

## What was missing

Both guesses were wrong. dbt-trino connects with auto-commit, and its begin and commit send nothing. Two projects of 26 nodes, with every
incremental strategy, contracts, grants and three kinds of snapshot, ran twice after one addition. The other two below stopped no build.

| Gap | How it was found | Change |
|---|---|---|
| dbt lists a schema through `system.metadata.materialized_views` | Reading the adapter's macros | That table, with five of Trino's columns. A view has no separate storage table here, and its freshness would need a plan, so those columns are absent and not made up |
| dbt-trino 1.12 asks `SHOW FUNCTIONS FROM` a schema before it drops one | Reading; that version was not run | It gives no rows |
| Every job had the name `/* {"app": "dbt", ...` | Reading, and then the scheduler's log | A name starts at the first token |

## Transactions through the gateway

| Option | |
|---|---|
| Keep a transaction's statements, and run them as one job at `COMMIT` | Each statement must report its count of rows before it has run, which would be a wrong answer |
| Run each statement, and seal them all at `COMMIT` | The log would need open transactions, with pins and expiry, and later statements would have to read unsealed heads |
| Refuse it by name | Chosen, since neither client asks. Neither other option was built |

The adapter would leave the gap inside its `delete+insert` even if the gateway had transactions. [Macros](one-commit-for-each-dbt-change.md) have since closed it.

## Retries

Three layers send work again, and each has its own guard.

| Who | Guard |
|---|---|
| The driver repeats a request | The statement's submit key, which is the same at every gateway |
| Airflow repeats the load | `mayfly.key`. The DAG leaves the driver at three quick tries, so a killed gateway does fail the task |
| Airflow repeats `dbt build` | The models themselves. A key in the profile would refuse the second write. The `append` model reads its own target, so it also conflicts with an earlier try that is still running |

The DAG calls Trino's Python client itself, since the key changes with each run. Airflow's provider for Trino was not tried.

## What went wrong

- The first build hung for ten minutes with no message. `REQUESTS_CA_BUNDLE` was set, which overrides the certificate that the driver is given. The driver
  takes a refused certificate for a passing fault, and doubles its wait each time, so the profile's 15 tries would have taken about half an hour. It now has 10, and the manual names the variable.
- The check first killed three leaders in one night. Restarting the second took until the third write had ended, so the check failed for a fault that had not fired.
  It now gives each kill a night of its own.
- Airflow 3.1.8 did not start until SQLAlchemy was held below 2.1. dbt-trino 1.10.3 does not load with trino-python-client 0.333, although it allows that version, so 1.10.1 was run.
- conda-forge had no dbt-trino, so CI can't install it and has only the statements.
