# A user who could only append overwrote any row

**Found by** the tester of rights, a model that wrote none of the code.

**How it showed.** With `SELECT` and `INSERT`, a `MERGE` whose source went on with `WHERE false UNION ALL SELECT …` replaced a stored row.
With `UPDATE`, a condition that closed a parenthesis added one.

**Cause.** `ChangeQueries` pastes a user's text into a query whose rows say which stored row to replace, and the rights came from the `WHEN`
clauses alone. Only a count of brackets kept each part in its place, and it took the field in `ROW(case INT)` for an opening.

**Fix.** `QueryText.compose` remembers each pasted part, and `ParsedQuery` has Calcite parse it alone first, as one expression or as the
left side of a join. That covers every caller of `compose`. The name that asks for row ids now has a random part, so no query can spell it.

Mending the count of brackets was the first idea, and would not have been enough. Writing the test showed two more ways, which both worked
on 0.5.0. Calcite ends `E'\''` at another quote than the reader of statements does, so brackets could hide in what seemed a constant. And a
source that ended in `RIGHT` changed the kind of the join.

**Test.** `HiddenValuesTest.noPartOfAStatementChangesTheRest`, `aFieldMayBeCalledCase` and `noQueryCanAskForTheIdsOfRows`.

**Cost.** Each part is parsed twice more. A subquery as a value needs its own parentheses, as in standard SQL.
