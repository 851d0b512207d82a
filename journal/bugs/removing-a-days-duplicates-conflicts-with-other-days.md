# Removing one day's duplicates conflicted with the writers of another day

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was tables.

**How it showed.** A `DELETE` with `day = X AND EXISTS (... x.day = t.day ...)`, and an overwrite through `row_number`,
each used up ten tries beside inserts of another day.

**Cause.** A statement depends on the rows that meet the conditions on its scans. The day did not reach the inner scan,
across an equality or through a window. In a `MERGE` it was hidden inside a `CASE`.

**Fix.** `ImpliedFilters` repeats a condition across a join's equality, and below a window that its column partitions. A
`MERGE` whose only case is `WHEN MATCHED AND` has that condition as its `WHERE`. With several cases, it must still name
the day in its `ON`.

The pass only decides what a statement depends on, and changes no plan that runs. Putting it in `FilterPushdown` would
also save reading, but would change every query's plan.

**Test.** `ChangesTest.aConditionCountsForEveryReadThatItImplies` has six queries that must not conflict, and five like
them that must.

**Cost.** Three more passes over a write's plan. A condition crosses at most three joins or windows.
