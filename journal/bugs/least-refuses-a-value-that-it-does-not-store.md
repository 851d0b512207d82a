# An INSERT of least(x, cap) failed for the values that the cap replaces

**Found by.** A tester of the fixes, a model that wrote none of the code. No release had it.

**How it showed.** `least(ratio, 1e0)` was refused for a ratio of 19 digits, although 1.0 was to be stored. So was
`CAST(coalesce(ratio, 0e0) AS DOUBLE)`.

**Cause.** [The check of roundings](../rounding-on-the-way-to-a-table.md) ran on every operand, and a cast to a value's
own type left no trace.

**Fix.** An operand of `least` or `greatest` is checked only where it is the result. While rows are planned for a table,
such a cast stays, and ends the check.

**Test.** `AssignmentsTest.aRoundingThatIsAskedForOrNotStoredStays`.

**Cost.** The extreme is computed once more for each operand that may round. A value that `min`, a subscript or a later
filter drops is still checked.

**Still open.** `OpenQueryBugsTest.aRoundedNumberThatIsDroppedDoesNotFailAWrite` has those three, and is expected to fail.
