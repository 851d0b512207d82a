# A `MERGE` that inserts was refused for a subquery in its `ON`

**Found by** a tester, a model, with a condition such as dbt's `incremental_predicates` make.

**Cause.** Such a `MERGE` is a left join, and no outer join could have a subquery in its `ON`, since that can't become a filter after the join.

**Fix.** In any outer join, `SideValues` has the side on which a subquery depends compute it as one more column. It moves the largest expression that it can, so that a `CASE` around the subquery still guards it.

**Test.** `OuterJoinSubqueriesTest`, and `RowChangesTest.aMergeThatInsertsMayLimitItsTargetByASubquery`.

**What is left.** A subquery that depends on both sides is still refused. One that depends on one side is computed for all its rows, including those that have no partner.
