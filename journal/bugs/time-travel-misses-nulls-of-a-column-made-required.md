# Time travel finds no nulls in a column that was later made required

**Found by** the tester of the fast paths, a model.

**How it showed.** Another engine's table had a null in its first snapshot. That row was removed, and the column made required. `FOR VERSION AS OF 1` showed the row, but not with `WHERE x IS NULL`.

**Cause.** `ScannedFiles.in` binds the filter to the current schema, and Iceberg's library folds that test of a required field to false.

**Fix.** `IS NULL` prunes nothing by a required column that an earlier schema lacked or let be null.

**Test.** `OddOutsideTablesTest.anOldSnapshotHasNullsInAColumnThatIsNowRequired`. It also widens the column, with and without a partition on it, which a reader of the code had suspected.

**Cost.** Such a filter reads every file, in the newest snapshot too.
