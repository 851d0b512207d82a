# In ORDER BY, subqueries and named windows read the wrong one of a column and an alias

**Found by** a tester, a model, that compared SQL with Trino 434. `SELECT id, -cents AS cents FROM orders ORDER BY (SELECT cents) LIMIT 1` sorted by the column, and
`WINDOW w AS (ORDER BY cents) ORDER BY rank() OVER w` by the alias. Both are the wrong way round, so `LIMIT` kept other rows.

**Cause.** A subquery was shown only the columns of `FROM`. A named window's keys were copied into the call before names were resolved, and nothing said where they came from.

**Fix.** [One lookup by clause and dialect](../names-by-clause-and-dialect.md), which subqueries ask too. A named window's keys carry a mark until they are resolved. Each use masks
its own copy of them, since masking changes a subquery in place. Calcite no longer looks for aliases in `ORDER BY`, where it took a `WITH` query's name for a column.

**Test.** `TrinoDialectTest` with the answers of `verify/trino/scopes.py`, of which 13 with `ORDER BY` failed without the fix. `NamesAndLabelsTest` has the default dialect and `QUALIFY`.

**Cost.** An item that a subquery reads is written twice in the plan.
