# A column that is a bare NULL became text

**Found by** a tester, a model, that compared SQL with Trino 434. `SELECT DISTINCT customer, NULL FROM orders UNION ALL SELECT customer, points FROM customers` failed with
"Cannot mix VARCHAR with INTEGER". So did `coalesce(refund, 0)` over `NULL AS refund`.

**Cause.** Plans have no type for a bare `NULL`. It is a constant of text that takes the type of what it meets, and after one more step it was a column of text.

**Fix.** `Untyped` ends each step that passes such a column on with a projection that has the constant again, and expressions read that. The same goes for `ARRAY[]`, and for a `CASE` of
only nulls. A new type would have reached the API and stored views. Tracing finished plans was rejected too, since a table's rows could then decide a column's type.

**Test.** `TrinoDialectTest` with 19 queries of `verify/trino/scopes.py`, which failed without the fix. `CAST(NULL AS VARCHAR)` is the same constant, so the fix could break sound queries.
A trial ran 832 expressions on such a column and on a computed one. The only difference was that `array || column` was now refused, so a null that is not written beside the array counts as text.

**Cost.** None when a query runs. The new projections would have kept unions from merging, so `SetOperations` looks below them.

**Views, windows and subqueries.** The first fix left those three as text. A query now ends with the constant, and a window function that can only pick a bare `NULL` is one. So is a scalar subquery,
which leaves a filter behind that fails if it has several rows. `TrinoScopesTest` has these cases.
