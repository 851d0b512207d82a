# An INSERT of an UNNEST gained rows

**Found by** a tester of the fixes, a model. No release had it.

**How it showed.** `INSERT … FROM t, UNNEST(filter(ARRAY[n, d], v -> v <> n))` stored too many rows if `n` was rounded.

**Cause.** An array is zipped with [its witness](../rounding-on-the-way-to-a-table.md). I had taken the two to be equally long, but a function that compares elements can keep others in the witness, and `zip` pads.
A null witness lost rows in the same way.

**Fix.** The witness is cut to the array's length. `filter` now tests the elements themselves.

**Test.** `AssignmentsTest.theCheckAddsNoRowToAnUnnest` and `norDoesItDropOne`.

That left `array_remove` and its like failing a write for a rounded element that they dropped. They now compare the elements themselves too.
`aRoundedElementThatIsRemovedFailsNoWrite` shows it, and `oneThatStaysStillDoes` that the check still holds for the others.

**Still open.** A write fails if it finds a map's entry only because the key was rounded. `norShouldAKeyThatIsRoundedButNotStored` is marked as expected to fail.

**Cost.** Such a function takes one more pass over its array in a write.
