# A CASE with sixteen subqueries in its conditions gave no answer

**Found by** a model that tested [the guard](case-does-not-guard-a-subquery.md), which caused it. It was never released.

**Cause.** The guard of each `WHEN` reads the subqueries before it, so it repeats the plan so far, and the planner walked that as a tree.

**Fix.** [Long chains are now planned in pieces](chain-of-full-joins-never-plans.md). And what a subquery computes from its aggregates, as in
`sum(y) * 16 - 5`, is computed in the branch itself, where it needs no guard.

**Test.** `LargePlansTest.aCaseWithASubqueryInEachCondition`. It was written after the first of those changes, and was not seen to fail.

**Cost.** Where the aggregate's own argument can fail, as in `max(v - 1)`, each guard still adds stages: 8, 16 and 24 such conditions took 29, 73 and 135.
So only [a query's first few](case-does-not-guard-a-subquery.md) get one.
