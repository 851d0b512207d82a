# CASE x compared each WHEN in a type of its own

**Found by** a tester, a model, that compared SQL with Trino 434. With a `REAL` of 0.1, `CASE x WHEN 0.1 THEN 1 WHEN 0.7e0 THEN 2 END` gave 1, and Trino null.

**Cause.** The parser makes an equality of each `WHEN`. Trino casts the value and all of them to one type, here `DOUBLE`.

**Fix.** In Trino's dialect the equalities are taken apart again, and their sides meet in one type if any is a `REAL` or a `DOUBLE`. It costs nothing.

**Test.** `TrinoDialectTest` with two queries of `verify/trino/scopes.py`, which failed without the fix.

**With a subquery.** The first fix left such a `CASE` comparing pair by pair, since its conditions decide which rows reach the subquery. They are now built before the branches. A subquery in
a `WHEN` is guarded in the type of the values before it. If a `REAL` then meets a `DOUBLE`, that guard may be too narrow, so those subqueries are planned a second time.
`TrinoScopesTest.aSimpleCaseWithASubqueryComparesInOneType` has six cases.
