# A bad length beside a null failed in Trino's dialect

**Found by** the comparison with recorded answers of Trino 434.

**How it showed.** `lpad(s, n, 'x')` failed for a row with a null `s` and a negative `n`, where Trino gives null. So did `rpad` and `split_part`.

**Cause.** Each operand was checked by itself, before the call could see a null.

A constant unit or group that no row could use was refused when the query was planned, for the same reason.

**Fix.** The check passes if any operand is null. A bad constant unit, group, replacement or start fails only in a row that has no null. A bad pattern is still refused at once.

**Test.** `TrinoScopesTest.aNullOperandExcusesABadOne`, and `NullOperandsTest`, all of whose eight cases failed before the fix.

**Cost.** The operands are computed again in the rows that fail the check. In Trino's dialect, a misspelled unit shows only once the job runs.
