# A late copy dropped a later day if its query also looked at the total

**Found by** a tester of the clients, a model.

**How it showed.** The copy was `SELECT * FROM staged WHERE day >= (SELECT min(day) FROM total)`. Day 2 was copied before day 1, whose copy then exited 0 and dropped day 2.

**Cause.** A job that read the version that it replaces was taken to keep its rows, and its other inputs were not looked at.

**Fix.** The versions alone are the same as for a sound late merge, such as `total UNION ALL delta`, so refusing both would have ended an ordinary use. The plan can tell them
apart. `TableUses` finds the tables from which no row can reach the result, and the reservation then leaves its own output out of `reads`. Such a job is checked as any copy is.

**Test.** `KeyedSubmitTest.aLateCopyThatOnlyConsultsTheTotalIsRefusedAndAMergeIsNot`.

**What is open.** A copy that joins the total, or a middle step that reads it, may or may not keep its rows. That depends on the data, and a join is also how
a total is updated. Comparing counts of rows was weighed, but a total of sums keeps its count. `aLateCopyThatJoinsTheTotalDropsNoDay` is marked as expected to fail.
