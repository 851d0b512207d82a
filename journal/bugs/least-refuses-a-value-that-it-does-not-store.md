# An INSERT of least(x, cap) failed for the values that the cap replaces

**Found by.** A tester of the fixes, a model that wrote none of the code. No release had it.

**How it showed.** `least(ratio, 1e0)` was refused for a ratio of 19 digits, although 1.0 was to be stored. So was
`CAST(coalesce(ratio, 0e0) AS DOUBLE)`.

**Cause.** [The check of roundings](../rounding-on-the-way-to-a-table.md) ran on every operand, and a cast to a value's
own type left no trace.

**Fix.** While rows are planned for a table, such a cast stays, and ends the check. `least` and `greatest` first got a rule of their own, which left `min`, subscripts and later
filters failing. Now a value is checked only where it is stored, and that rule is gone.

**Test.** `AssignmentsTest.aRoundingThatIsAskedForOrNotStoredStays`, and `onlyANumberThatIsStoredFailsAWrite` with 20 ways to drop a number.
