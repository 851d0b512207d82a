# A HAVING on a key of instants or doubles counted only part of its group

**Found by** a tester of fast paths, a model.

**How it showed.** Six rows of one instant in two zones were one group of 6. With `HAVING hour(ts) = 23` the group had
3.

**Cause.** `FilterPushdown` moved every safe condition on the keys below the grouping, where it met each row's own form.

**Fix.** A condition on such a key moves only if it just compares the key, or tests it for null.

**Test.** `EqualValuesTest.eachRowKeepsItsOwnValue`. Trino makes the same mistake, so the one recorded comparison that
had pinned it is gone, and the manual lists the difference.

**Cost.** Other conditions on such keys are applied after the grouping, and so prune no files.
