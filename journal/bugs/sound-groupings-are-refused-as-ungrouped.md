# An expression of two grouping keys was refused as ungrouped

**Found by** a tester, a model, that followed up other testers' leads. In Trino's dialect, `SELECT id - (1 - mgr) FROM staff GROUP BY id, 1 - mgr` was refused.

**Cause.** Calcite merges a sign with a number even across parentheses, and Trino does not. So a number after a sign and a parenthesis is wrapped in a function before parsing.
The wrapper stayed, and the inner `1 - mgr` no longer equalled the key. In `HAVING`, with `1 - mgr AS mgr`, the same mismatch would have picked the alias.

**Fix.** `ExpressionMask` takes the wrapper off, since the parser has finished by then. It costs nothing.

**Test.** `TrinoDialectTest` with three queries of `verify/trino/scopes.py`, which failed without the fix.
