# A bad length beside a null failed in Trino's dialect

**Found by** the comparison with recorded answers of Trino 434.

**How it showed.** `lpad(s, n, 'x')` failed for a row with a null `s` and a negative `n`, where Trino gives null. So did `rpad` and `split_part`.

**Cause.** Each operand was checked by itself, before the call could see a null.

**Fix.** The check passes if any operand is null. A constant unit or group that no row could use is still refused when the query is planned.

**Test.** `TrinoScopesTest.aNullOperandExcusesABadOne`.

**Still open.** `NeedlessFailuresTest.aNullOperandExcusesABadConstantUnitOrGroup` shows the refusal of such a constant, marked as expected to fail.

**Cost.** The operands are computed again in the rows that fail the check.
