# A constant grouping key replaced every equal constant

**Found by** the tester of clients and connectors, a model. Beside `2 AS level` with `GROUP BY 1`, `round(x, 2)` kept five digits. Labels such as
`'month'`, `1` and `NULL` made `date_trunc`, `lag` and `CASE` refuse the query.

**Cause.** Calcite reads a key's column in place of any part of an expression that equals the key. Rules that need a constant then
saw a column.

**Fix.** A whole item, key or argument of `grouping` that reads no rows gets an operator name of its own, in
`ExpressionMask.asWhole`. It still equals other whole ones, and no part of a larger expression. That also covers `1 + 1`.

**Test.** `NamesAndLabelsTest` has `labels` and `aLabelIsNotTheDigitsOfARounding`. The second first compared with DuckDB, which
turned out to refuse those queries for the same reason.

**Cost.** It also changed [subtotals of a constant](rollup-of-a-constant-is-not-null-in-totals.md), which needed a fix of their own.
