# UNNEST failed on rows that the WHERE drops

**Found by** a tester of SQL, a model.

**How it showed.** A query kept events of one type by `json_extract_scalar`, and unnested a part that only those have as
an array. It failed on another type's row. A pattern did not guard a cast in a join's key either, and `any_match` failed
on an element after its first match.

**Cause.** A condition that can fail never moved below a join or an `UNNEST`, since it would then see rows that those
drop. So each of the two could fail on rows that the other drops.

**Fix.** If the array or the link can fail, a copy of the condition moves below it, which keeps a row for which it
fails. The condition itself stays, so each now guards the other. Marking constant paths and patterns as safe would have
covered only some conditions. A batch of `any_match` that fails is done again, an element at a time.

**Test.** `GuardsTest.aConditionThatCanFailStillGuardsAKeyOrAnArray`, and `TrinoDialectTest`.

**Cost.** In such plans the condition runs twice for the rows that pass it.
