# A column that is a bare NULL became text

**Found by** a tester, a model, that compared SQL with Trino 434. `SELECT DISTINCT customer, NULL FROM orders UNION ALL SELECT customer, points FROM customers` failed with
"Cannot mix VARCHAR with INTEGER". So did `coalesce(refund, 0)` over `NULL AS refund`.

**Cause.** Plans have no type for a bare `NULL`. It is a constant of text that takes the type of what it meets, and after one more step it was a column of text.

**Fix.** `Untyped` ends each step that passes such a column on with a projection that has the constant again, and expressions read that. The same goes for `ARRAY[]`, and for a `CASE` of
only nulls. A new type would have reached the API and stored views. Tracing finished plans was rejected too, since a table's rows could then decide a column's type.

**Test.** `TrinoDialectTest` with 19 queries of `verify/trino/scopes.py`, which failed without the fix. `CAST(NULL AS VARCHAR)` is the same constant, so the fix could break sound queries.
A trial ran 832 expressions on such a column and on a computed one. The only difference was that `array || column` was now refused, so a null that is not written beside the array counts as text.

**Cost.** None when a query runs. The new projections would have kept unions from merging, so `SetOperations` looks below them. A stored view's column is still text, and so is the result of a
window function or of a scalar subquery with a `FROM`.

**Still open.** `OpenQueryBugsTest.aBareNullTakesTheTypeThatItMeets` has the window function and the subquery, and is expected to fail.
