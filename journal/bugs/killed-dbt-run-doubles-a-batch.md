# A dbt run that was killed and repeated stored a batch twice

**Found by** a tester, a model that wrote none of the code, whose part was real use.

**How it showed.** dbt was killed during a microbatch's `INSERT` and started again. The second run succeeded, and the
table had the ids 1, 2, 2, 3, 3.

**Cause.** `microbatch` and `delete+insert` were a `DELETE` and an `INSERT`. The killed run's `INSERT` went on, the next
run's `DELETE` found nothing, and plain inserts never conflict. Between the two commits the rows were also missing. By
reading, a snapshot could apply its stored changes after a killed run had applied them, and a staging table that was
left behind failed every later run.

**Fix.** The example's macros send one `MERGE`, which reads what it replaces and so conflicts with the other. A
snapshot's changes are a view that its `MERGE` reads. See [the options](../one-commit-for-each-dbt-change.md).

**Test.** `check_killed_runs` in `verify/examples/check.py` kills the real dbt during each of the three. Its first form
left the overlap to chance. Now the killed write gets no worker until the next run has a job that needs one, and the check
asserts that both are running. Without the macros, as 0.5.0 advised, it found the batch stored twice. Stopping the workers
after the kill was tried first, but a short write had ended by then.

**Cost.** A `MERGE` joins the new rows with the old ones that they may replace. That was not timed.
