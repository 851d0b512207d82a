# A late update by a left join set the values of newer rows to null

**Found by** a tester of the fixes, a model.

**How it showed.** `total LEFT JOIN staged` took a column from the staged side alone. A row that had been appended meanwhile lost its value, with exit 0.

**Cause.** Added rows did not count as a change of the column.

**Fix.** They do if the current value has no way to the result. In the same way, deleted rows count if the old input can bring them back, as in a `FULL JOIN`.

**Test.** `LateStepsTest`.
