# A copy that picked its day by a stored column dropped a day that had cleaned up

**Found by** a tester of the fixes, a model.

**How it showed.** As in [the first find](copy-that-filters-a-stored-column-drops-a-day.md), but day 2 removed its staged rows, and day 3 was staged before day 1's late copy. That exited 0 and dropped day 2.

**Cause.** The second copy of the old version was looked for only among the job's own inputs.

**Fix.** It is also looked for in the steps that made the newest version.

**Test.** `StaleInputsTest.aRivalCountsOnceItHasBeenRemoved`.
