# The key of a change of columns that a roll-back had undone was reported as a repeat

**Found by.** A tester of the fixes, a model that wrote none of the code. No release had it.

**How it showed.** A keyed file dropped `cents` and added `dollars`, and failed before its insert. After a roll-back,
its retry skipped both changes, and stored dollars as cents.

**Cause.** [Roll-backs had begun to undo columns](roll-back-leaves-a-dropped-column-dropped.md). But a key's mark names
a table's version only if a commit stage made it.

**Fix.** A keyed change that a roll-back can undo is made by a commit stage. Noting the version of every change would
have altered how an existing record applies.

**Test.** `ExactWritesTest.theKeyOfAChangeOfColumnsIsRefusedOnceARollBackHasUndoneIt`.

**Cost.** Such a change needs a worker, and its key is also refused once its table has been dropped.

**Keys of 0.5.0** name no table, so their client looks. It refuses the repeat if the column is as it was before, and the
table has since been rolled back to an earlier snapshot. That shows only until the snapshot expires. The test is
`KeyedFilesTest.aKeyWhoseMarkNamesNoTableIsRefusedOnceItsColumnsAreRolledBack`.
