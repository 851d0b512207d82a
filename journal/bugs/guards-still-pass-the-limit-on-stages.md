# Guards passed the limit on stages once tables were not tiny

**Found by** a tester of the fixes for queries, a model. No release had it.

**How it showed.** On a table of 9 MB, a sum of 25 `coalesce` calls over two lookups was refused with "the job has 263 stages". So was a `CASE` of eight
`IN` tests of three columns. 0.3.0 planned both.

**Cause.** A query got 24 [guards](case-does-not-guard-a-subquery.md), on the guess that each takes four stages. With shuffled joins each takes about ten.
`IN` of several columns had also grown from two subqueries to four or more.

**Fix.** Nothing guesses any more. `Sql.plans` gives translations that take ever fewer stages, and `Planner.planFirstThatFits` plans them in turn over the same listings.
The second defers all that it can and has half as many guards, each later one has a quarter, and the last has the plain joins of 0.3.0.

| Option | Result |
|---|---|
| A smaller fixed number of guards | Any number above zero refuses some query that 0.3.0 planned |
| A bound on stages from the query's text alone | Not built. It must assume every join shuffled, so it would drop guards, and compare pairs for `IN`, in queries that fit |
| Only deferral, with no `Guard` | Not built. A failed join key, window or limit needs a side check that takes stages too, so planning again would stay. Errors would name no line |
| Plan again | Chosen. It is exact, and a query that fits at once pays nothing |

**Test.** `LargePlansTest.subqueriesOfALargerTableStayWithinTheLimitOnStages`. Its first version used other tables, whose scans were shared, and passed without the fix.

**Two limits that were left.** The first translation still stopped at 64 guards, on the guess of four stages each. But guards can share stages: 70 guarded subqueries take 211,
and so failed for no reason. It now stops at 256. And a translation that was too deep for the planner's stack got the query refused, as for 32 `NOT IN` tests of two columns. The next one is now tried.
`GuardsTest.caseGuardsAnyNumberOfSubqueries` and `LargePlansTest.aPlanThatIsTooDeepIsRefusedUnlessItCanBeWrittenAnotherWay` show them.

**Cost.** A query that does not fit is planned up to six times. With halving and ten rounds, forty guarded `IN` tests of two columns took 187 s on a busy machine.
Whether such a query keeps all its guards depends on the sizes of its tables.
A tester, also a model, saw 32 guarded `NOT IN` tests of two columns still planning after 80 s, mostly in the trials of `Sharing`. 0.3.0 refused them in 10 s.
On two cores of a busy machine, 16 such tests take 35 s to plan, and 24 or 32 about 95 s. With 16, `Sharing` has 88% of the samples, and no one pass in its trials has a quarter of all.
Fewer trials were not tried, since it is sharing that makes such a query fit.
