# Time travel finds no nulls in a column that was later made required

This bug is open. No fix has been tried, and it has no test yet.

**Found by** the tester of the fast paths, a model.

**How it showed.** Another engine's table had a null in its first snapshot. That row was removed, and the column made required. `FOR VERSION AS OF 1` showed the row, but not with `WHERE x IS NULL`.

**Cause.** By reading, `ScannedFiles.in` binds the filter to the current schema, and Iceberg's library folds that test of a required field to false.
