# A user can learn that a hidden table's name exists

This is **open**. **Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it shows.** A query of a table that its user may not see is denied, and one of no table is not found. A key that a trusted user has spent is refused too.

**Cause.** The catalog denies only the names that it has.

**What was tried.** A user with no right on a schema was denied every name there that they could not see, in the same words. Eleven kinds of statement then gave equal answers.
But the table checker reported four reads that were denied with no cause, since a reader with a grant on one table was now also denied its name while nothing had it. So this was undone.
"Not found" for both would hide a missing right from its user, and have `DROP TABLE IF EXISTS` report success for a table that stays.

**Test.** `HiddenValuesTest.aHiddenTableIsLikeNone` is marked as expected to fail.
