# `WHERE` did not try plain comparisons first

**Found by** a model that fixed queries, by comparing with DuckDB. `WHERE 10 / n > 3 AND n <> 0` failed with a division by zero. The manual
says that `AND` tries plain comparisons first, wherever they stand, and in a select list it did.

**Cause.** The planner makes one filter of each conjunct of a `WHERE` or `HAVING`, in the order of the text. Only the evaluator of `AND` sorted them.

**Fix.** `FilterPushdown` sorts the filters that end up in one place by the same rule, `Comparing.isPlain`. It does so after it has inlined
projections, since `q > 3` is not plain if `q` is a quotient.

**Test.** `GuardsTest.aFilterTriesPlainComparisonsFirst`.

**Cost.** None known.
