# Python's `sql` returned an earlier statement's failed job as the query's

**Found by** a tester, a model that wrote none of the code, whose part was real use.

**How it showed.** A statement before the query failed, and the call raised nothing, so a task that only submits
succeeded.

**Cause.** `Cluster._start` took the id from any report.

**Fix.** A report of a job that has no output, when one was asked for, raises `JobError`.

**Test.** `test_a_failed_statement_before_a_query_is_raised` in the Python package.

**Cost.** None.
