# `least` stored a rounded number that tied with a `DOUBLE`

**Found by** a tester of the fixes, a model.

**How it showed.** `least(n, 9007199254740996e0)` stored 9007199254740996 for an `n` of 9007199254740995. So did `greatest` of negative numbers, `min`, `max`, their windows, `array_min` and `array_sort`.

**Cause.** A rounded number's [witness](../rounding-on-the-way-to-a-table.md) lay one step further from zero. The `DOUBLE` that it tied with then took its place, and the two results agreed.

**Fix.** A second witness steps towards zero, for the numbers that were rounded away from it.

**Test.** `AssignmentsTest.aRoundedExtremeDoesNotHideBehindADoubleThatItTiesWith`. All eight forms failed before the fix.

**Cost.** A third copy of each column that such a number can reach, in a write alone. It was not timed.

**Still open.** A write fails needlessly if the `DOUBLE` is the true extreme, and the number that lost was rounded to it, since the witness that steps from zero then wins. `AssignmentsTest.norShouldOneThatLosesATie` is marked as expected to fail.
