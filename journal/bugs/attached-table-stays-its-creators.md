# An attached table stayed its creator's, and a schema's grant option did not reach one

**Found by** testers, models that wrote none of the code. Neither bug was released.

**How it showed.** An administrator could end the rights of a table's creator only by removing that user. A user with a schema's grant option could not grant on a table there until somebody else had.

**Cause.** `SET AUTHORIZATION` was refused with the changes that Mayfly leaves to the tables' own engine, although the owner is only in Mayfly's log. A first grant makes the table's entry, which needed the schema's owner.

**Fix.** `ALTER TABLE … SET AUTHORIZATION` takes the path of a grant. A first grant is judged as that grant alone, on the schema. It also counts as passed on, or it would outlast its grantor's option.

**Test.** `AttachedReadsTest.aTableCanBeTakenFromItsCreator` and `aSchemasGrantOptionReachesATableThatHasNoGrantsYetAndNoFurther`. Both failed without the fix, and the second also without its last sentence.

A tester of that fix, a model, had Spark rename the table and rename it back, which returned it to its creator. The new owner now goes to every entry with its UUID: `aChangeOfOwnerFollowsARenamedTable`, which failed without that.

**Cost.** Only the schema's owner can make the first grant on a table that has taken the name of one with grants.
