# `coalesce` did not guard a subquery

**Found by** a model that tested the fixes to queries, as a lead. `coalesce(x, (SELECT sum(v / n) FROM sales))` failed with a division by zero
on a row that had an `x`. Any other operand of `coalesce` is computed only where those before it are null.

**Cause.** Only `CASE` and `if` told the translator [where a subquery is needed](case-does-not-guard-a-subquery.md).

**Fix.** `coalesce`, `ifnull` and `nvl` do too.

**Test.** `GuardsTest.caseGuardsASubquery`, the lines with those functions.

**Cost.** That of any guard, for a subquery that can fail in a later operand.
