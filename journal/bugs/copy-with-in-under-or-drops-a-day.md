# A late copy dropped a later day if its subquery on the total became a join

**Found by** a tester of the fixes, a model.

**How it showed.** The copy had `WHERE tag LIKE 'day%' OR tag IN (SELECT tag FROM total)`, or a correlated count. Day 1's copy came after day 2's, exited 0 and dropped it.

**Cause.** The planner knew two shapes that only consult a table, and took any other for a merge, which was not checked.

**Fix.** It follows the result's columns back to the scans, and only a plan that [provably keeps every row](../what-a-step-takes.md) is a merge.

**Test.** `RowsTakenTest`, and `KeyedSubmitTest.aLateCopyThatJoinsTheTotalDropsNoDay`.
