# The planning of an overwrite told a table's values to a user with no SELECT

**Found by** the tester of rights, a model that wrote none of the code.

**How it showed.** A user with only `INSERT` sent `INSERT OVERWRITE t PARTITION (pay = N)`. Planning failed if N was within a file's bounds,
and otherwise he was denied. Halving gave a salary in 20 statements.

**Cause.** Reads were judged before planning, but writes only at admission. Any privilege was enough to resolve a target's name and open its
head. For the same reason a mere reader's `ADD COLUMN IF NOT EXISTS` succeeded if it had nothing to do.

**Fix.** `NeededRights` says from the text alone what a statement needs on its target, and the one request that resolves its names is
refused if the user lacks that. A user who also has `DELETE` passes this check, so the refusal of an overwrite must not depend on values
either. `NamedPartitions` now decides it from the table's definition, and from which partitionings still have files. It reads no bound
and no partition value. Such a user can still tell whether any file of an earlier partitioning is left. To hide that, every overwrite of
a table whose partitioning had ever changed would have to be refused.

**Test.** `HiddenValuesTest.aReaderChangesNothing` and `noAnswerDependsOnAHiddenValue`. The overwrites in `ExactWritesTest` each name a
value that is there and one that is not.

**Cost.** A denied change of rows or columns starts no job, so it has no `start` line in the log of access.
