# current_user was an unknown column

**Found by** a tester, a model, that followed up other testers' leads. `WHERE owner = current_user` failed with "Column 'current_user' not found", and so did
`current_catalog` and `current_schema`.

**Cause.** The gateway answers the one text `SELECT current_user`. The planner knew none of these words.

**Fix.** `SessionWords` gives the catalog and the schema. It refuses `current_user` by name, and the manual lists that. A plan does not yet depend on who asks, and changing that is a feature:
views, refreshes and resumes would each need a rule for whose name counts. A real column of such a name is read as before.

**Test.** `TrinoDialectTest.theWordsForTheSessionAreAnsweredOrRefusedByName`, which failed without the fix. The fix costs nothing.
