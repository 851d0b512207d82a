# A `MERGE` into a wide table filled a worker's heap

**Found by** the tester of the engine, a model that wrote none of the code. 0.5.0 has it too.

**How it showed.** An upsert of 100 rows into 1,000 columns ran until its deadline. So did one of 30 columns with 30 clauses. Its workers counted as lost.

**Cause.** Each branch of a `CASE` kept a vector for every column of its input, and a `MERGE` has a `CASE` for each value.

**Fix.** A branch keeps vectors only for the columns that it reads.

**Test.** `WholeVectorsTest.aBranchMakesNoVectorForAColumnThatItDoesNotRead` was seen to fail without the fix. The tester's script passes in both its forms.

That its workers counted as lost is [a bug of its own](thrashing-worker-counts-as-lost.md).
