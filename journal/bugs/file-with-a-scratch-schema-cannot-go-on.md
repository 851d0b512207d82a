# A keyed file that dropped its scratch schema could not go on

**Found by** the tester of real use, a model that wrote none of the code.

**How it showed.** After `DROP SCHEMA scratch CASCADE`, the file's retry was refused because a table of its second statement had
gone.

**Cause.** `OwnDrops` took away only the very name that a `DROP` had.

**Fix.** A dropped schema takes its tables' names with it.

**Test.** `KeyedFilesTest.aFileGoesOnPastItsOwnScratchSchema`.

**Cost.** None.
