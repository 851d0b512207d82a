# A constant key of a subtotal was no longer null inside expressions

**Found by** a tester of SQL, a model. `SELECT coalesce('all', 'total'), count(*) FROM t GROUP BY ROLLUP ('all')` labelled the total `all`.
0.3.0 and DuckDB give `total`.

**Cause.** [An earlier fix](grouped-constant-replaces-other-constants.md) kept every constant key from standing for parts of expressions.

**Fix.** `Subtotals.readingConstantKeys` lets a constant stand for its equals again, if it is written out in `GROUP BY` and some set lacks it.

A key that is given by position or alias still means only its item, although DuckDB and 0.3.0 replace its equals too. Otherwise
`SELECT 1 AS level, count(*) + 1 ... GROUP BY ROLLUP (level, k)` would have a null count in its total.

**Test.** `NamesAndLabelsTest` has four more `labels`.

**Cost.** `date_trunc('month', ...)` beside `ROLLUP ('month')` is refused, as in 0.3.0.
