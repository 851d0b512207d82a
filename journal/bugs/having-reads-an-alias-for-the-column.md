# HAVING read an alias in place of the column

**Found by** a tester, a model, that compared SQL with Trino 434. `SELECT amount / 100 AS amount, count(*) FROM sales GROUP BY amount / 100 HAVING amount / 100 >= 7`
gave no rows, since it divided twice. An alias also hid an outer query's column, so `EXISTS (SELECT sum(amount) AS total ... HAVING sum(amount) >= total)` was always true.

**Cause.** Both dialects had DuckDB's rule for `HAVING`, in which only a bare key is the column. Trino has no aliases there, so its users must repeat the expression.

**Fix.** [One lookup by clause and dialect](../names-by-clause-and-dialect.md). With the alias out of the way, the second query was refused as ungrouped, so an outer column now
counts as a constant in a query that groups. The default dialect keeps DuckDB's rule, as its manual says.

**Test.** `TrinoDialectTest` with the answers that `verify/trino/scopes.py` recorded. Six of those with `HAVING` had wrong rows without the fix.

**Cost.** None when a query runs. A view is compiled from its text, so one with such a `HAVING` now gives the right rows, without notice.
