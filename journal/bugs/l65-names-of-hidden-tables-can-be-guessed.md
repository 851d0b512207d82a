# A user could learn that a hidden table's name exists

**Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it showed.** A query of a table that its user might not see was denied, and one of no table was not found.

**Cause.** The catalog denied only the names that it had.

**Fix.** A user who is not trusted, and has no right on a schema, is denied every name there that they can't see, in the same words. "Not found" for both was the other way.
It would have `DROP TABLE IF EXISTS` report success for a table that stays.

**What stays.** Whoever may create a table learns that a name is taken. A trusted user's key counts for everyone, so anyone can learn that it is spent. Keys for each schema would let
a load that names another schema by mistake run twice.

**Test.** `HiddenValuesTest.aHiddenTableIsLikeNone`. Its first statement was marked as failing before.

**Cost.** Such a user's typing mistake gives `PERMISSION_DENIED` where it gave `TABLE_NOT_FOUND`, and so does their `DROP TABLE IF EXISTS` of a table that has gone.
