# A late merge that was refused as one task dropped a day as two

**Found by** a tester of the fixes, a model.

**How it showed.** One task wrote `total UNION ALL staged/DAY`, and the next kept one row for each account. Day 1's two came after day 2's, exited 0 and overwrote its balance.

**Cause.** The check stopped at any step that kept all rows of the newest version, though a later step could drop just those.

**Fix.** Only a job that has kept them through every step is exempt.

**Test.** `StaleInputsTest.aLateMergeIsRefusedIfTheNextStepPicksAmongItsRows`.
