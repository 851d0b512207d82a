# After JOIN ... USING, t.* had a column that Trino leaves out

**Found by** a tester, a model, that compared SQL with Trino 434. `SELECT customer, o.*, c.* FROM orders o JOIN customers c USING (customer)` gave seven columns, and Trino five.
Positions moved, so `ORDER BY 2` and `DISTINCT o.*` gave other rows.

**Cause.** `FromColumns` took the merged columns only out of the list for a bare `*`, as PostgreSQL and DuckDB do.

**Fix.** In Trino's dialect it takes them out of each table's list too. A star that is left with no column is refused. Stored views [keep their columns](../views-keep-their-columns.md).

**Test.** `TrinoDialectTest` with three queries of `verify/trino/scopes.py`, which failed without the fix.

**Cost.** A statement that counted on the extra column must now name it.
