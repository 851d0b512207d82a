# A user can learn that a hidden table's name exists

This is **open**. **Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it shows.** A query of a table that its user may not see is denied, and one of no table is not found. A key that a trusted user has spent is refused too.

**Cause.** The catalog denies only the names that it has.

**What could mend it.** Both could get one answer. Neither way was built, since each changes an error that programs act on, and that Trino gives too. "Not found" would hide a
missing right from its user, and have `DROP TABLE IF EXISTS` report success for a table that stays. "Denied" would fail that statement for a table that has gone.

**Test.** `HiddenValuesTest.aHiddenTableIsLikeNone` is marked as expected to fail.
