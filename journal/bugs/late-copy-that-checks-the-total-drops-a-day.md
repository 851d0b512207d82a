# A late copy dropped a later day if its query also looked at the total

**Found by** a tester of the clients, a model.

**How it showed.** The copy was `SELECT * FROM staged WHERE day >= (SELECT min(day) FROM total)`. Day 2 was copied before day 1, whose copy then exited 0 and dropped day 2.

**Cause.** A job that read the version that it replaces was taken to keep its rows, and its other inputs were not looked at.

**Fix.** The versions alone are the same as for a sound late merge, such as `total UNION ALL delta`, so refusing both would have ended an ordinary use. The plan can tell them
apart. A step is now exempt only if its plan [keeps every row](../what-a-step-takes.md) of the total. The first fix exempted every plan but those that it
recognised as consulting the total, and missed a join, `IN` under an `OR`, and a middle step.

**Test.** `KeyedSubmitTest.aLateCopyThatOnlyConsultsTheTotalIsRefusedAndAMergeIsNot` and `aLateCopyThatJoinsTheTotalDropsNoDay`.
