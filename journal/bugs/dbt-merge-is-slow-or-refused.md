# The macros' `MERGE` compared every pair of a batch's rows, and refused a predicate with a subquery

**Found by** a tester, a model that wrote none of the code, whose part was the clients.

**How it showed.** A microbatch of 300,000 rows had not ended after 60 s when it ran again. A subquery in `incremental_predicates` failed each run after the first.

**Cause.** Both came with [the macro that made these changes one commit](../one-commit-for-each-dbt-change.md). A batch has no key, so its join had no equality, and the predicates were in the join's condition.

**Fix.** The join equates the source's marker with the test of the period, and the predicates are in `WHEN MATCHED`.

**Test.** `by_predicate` in `check_failed_runs`. Only the tester's script times the batch.

**Cost.** Predicates no longer leave files out of the read.
