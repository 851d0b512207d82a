# current_user was an unknown column

**Found by** a tester, a model, that followed up other testers' leads. `WHERE owner = current_user` failed with "Column 'current_user' not found", and so did
`current_catalog` and `current_schema`.

**Cause.** The gateway answers the one text `SELECT current_user`. The planner knew none of these words.

**Fix.** `SessionWords` makes each a constant of the plan. In a view the user is the reader. A materialized view refuses `current_user`, since its rows serve everyone. In the default dialect a real column
of such a name is read as before. The first form refused `current_user` everywhere, but the query is sound and needs its rows.

**Test.** `TrinoDialectTest.theWordsForTheSessionAreAnsweredOrRefusedByName`, which failed without the fix. `HiddenValuesTest` has two users and a view.

**Cost.** A query that mentions the user makes one more request to the scheduler while it is planned.

**A column of that name.** In Trino's dialect such a column still hid the bare word, since Calcite is given both in quotes. `ReservedWords` now asks the user's own text. That also replaces the
refusal of a bare `current_date` beside such a column. `TrinoScopesTest.aColumnDoesNotHideAReservedWord` shows both.
