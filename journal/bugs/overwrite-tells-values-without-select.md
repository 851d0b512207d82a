# The planning of INSERT OVERWRITE told a table's values to a user with no SELECT

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was rights.

**How it showed.** A user who could only insert found the greatest salary in 20 statements, from which values of
`PARTITION (pay = N)` were refused.

**Cause.** The clause could name any column, and was refused if its value lay within a file's bounds.

**Fix.** The refusal now comes from the table's definition, and from which partitionings still have files. It reads no
bound and no partition value. Judging the privileges earlier would not have been enough, since a user with `INSERT` and
`DELETE` got the same two answers.

Such a user can still tell whether any file of an earlier partitioning is left. To hide that, every overwrite of a table
whose partitioning had ever changed would have to be refused.

**Test.** `ExactWritesTest.anOverwriteNamesOnlyColumnsThatArePartitionsThemselves` and
`anOverwriteIsRefusedBesideFilesThatItCannotTellApart` each name a value that is there and one that is not.

**Cost.** None beyond [that refusal](overwrite-of-a-named-day-leaves-its-old-rows.md).
