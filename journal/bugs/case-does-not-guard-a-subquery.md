# `CASE` did not guard a subquery

**Found by** a model that tested SQL. `CASE WHEN n <> 0 THEN (SELECT sum(v / shops.n) FROM sales) END` failed with a division by zero.

**Cause.** A subquery becomes a join below the projection, and so ran for every outer row.

**Fix.** The translator knows under which condition a branch is reached. If a subquery there can fail, `Guard` applies that
condition in three places:

- The outer values that it is computed for are those of the rows that reach it. What can fail is computed after the join with
them, even if it reads only inner columns.
- A join condition that can fail is put inside the same `CASE`.
- Its uncorrelated parts get no rows unless some outer row reaches it.

Passing null for the outer values of other rows would be simpler, but a `coalesce` inside undoes that, and it does not guard `sum(100 / v)`.
Windows were computed after the subqueries, so a condition with one could not guard. Where an expression has both, the windows now come first.

My first version had two new faults. It put its join below windows and limits, so that such a `WITH` query could pick other rows than in its
other uses. And it computed the condition for rows that an earlier `EXISTS` had dropped.

**Windows and limits.** A window breaks ties by the columns that any of its uses reads, and the planner knew its uses by their being equal.
The windows of a `WITH` query now have an origin, so a guard can go below one copy. A join below a limit with no order would lose the table's order.
So its filters keep the rows on which they fail, and a guarded check applies them again to the rows that the limit reached.

A projection that is too large to repeat above such a limit stayed below it, unguarded. My first test of that doubled a value 14 times over an `UNNEST`, and passed: it takes a table's own order.
`Deferred` now carries its failures past the limit.

**Many subqueries.** A guard adds about four stages to a subquery's two, so a `CASE` of 50 took 317 and was refused, where 0.3.0 ran it.

| Option | Result |
|---|---|
| Raise the limit of 256 stages | Not tried. An old log's refused plan would replay as accepted, and the outer rows would still be copied for each subquery |
| Carry each failure with its row | Adds no stage. But a failed key of a join or a grouping has no row to go with, a batch that fails is computed row by row, and the error names no line |
| Guard only the first few | Brings the bug back for all the others |

It uses the last two. The first four subqueries get a guard. After them, `Deferred` rewrites a subquery so that each value has a note of its failure
beside it, and each row a note if a failure left its existence in doubt. The branch raises the note. That passes filters, projections, groupings, unions,
inner and left joins, and a join key that reads only the outer row. Others get a guard, for [as long as the job has stages left](guards-still-pass-the-limit-on-stages.md).

Writing its tests showed a hole in `Guard`: the inner side of a correlated equality, as in `20 / v = id`, was computed before the join with the
outer values, and so also when there were none. The inputs of such a subquery now get no rows unless some outer row reaches it.

About 2,700 generated queries with divisions by zero were compared with DuckDB, and none gave a wrong row. One failed needlessly: in `20 / m > 1 OR m = 0`,
the comparison stopped being a plain one once `m` carried a note, and so no longer went first. `Deferred` now fixes that order before it rewrites.

**Sums.** `WideSums` takes each sum in a guarded subquery as a wide decimal, or as text if its numbers have over 25 digits, and casts the result. The overflow is then that of
a cast, which can be guarded or deferred as any other. If nothing else in the subquery can fail, it is deferred where that is possible, so that a plain lookup in a grouped `WITH` query takes no guard's stages.
Treating the aggregate itself as a step that can fail was the other way. It would have given a guard to every such lookup.

**Still open.** A subquery that `Deferred` can't take loses its guard if the job would otherwise pass 256 stages, and is then as in 0.3.0. It can fail a sound job,
and never gives a wrong answer. `GuardsTest.caseGuardsSubqueriesWhoseGuardsWouldPassTheLimitOnStages` shows it with 90 subqueries, marked as expected to fail.
A row whose join key failed could match in any partition, so its note needs a broadcast, which is a stage. Gathering the notes of all subqueries in one union would save none, since each of its inputs is a stage too.

**A higher limit was tried, and undone.** With the planner's limits on stages and guards at 1,024, that test's query gave the right rows, after 25 s of processor time. With 150 subqueries it took 81 s, and with 250 it had not ended when the run was stopped at 280 s.
So the cost grows faster than the square, and a gateway's minute for planning would be the next limit, at not many more subqueries than today. The scheduler also checks its limit as it applies a record, and bounds its memory by it, so a higher one would need a new kind of record.

**Test.** `GuardsTest.caseGuardsASubquery` runs each query in both ways, and `aSubqueryStillFailsWhereItsBranchIsPicked` shows that no failure is lost.
`caseGuardsAnyNumberOfSubqueries` runs up to 80, and `aDeferredFailureReachesOnlyTheOuterRowsThatDependOnIt` follows a note through each kind of step.

`caseGuardsTheOverflowOfADeeperOrWiderSum` has eight forms, of which six failed before `WideSums`. `caseGuardsALargeProjectionBelowALimit` failed in both forms before its fix.

**Cost.** A guarded subquery reads the outer query up to twice more. A deferred one computes what can fail twice, and row by row in a batch where it does fail.
A grouping with a sum that is used both inside and outside such a subquery is computed twice.
