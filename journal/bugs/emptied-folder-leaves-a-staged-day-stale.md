# A staged day stayed stale once a filter's last folder had gone

**Found by** the tester of the last history, a model.

**How it showed.** A day was staged, and the last folder that its filter found was then removed. The retry returned the old job, and the copy left a row out of the total with exit 0.

**Cause.** [The look for a clean-up](cleaned-up-day-folder-empties-its-result.md) took every step of an append for applied. A staged step whose rows have gone nowhere is not.

**Fix.** If the plan succeeds, such a step is left to the scheduler's rules, as before that look.

**Test.** `CleanedUpInputTest.aStagedDayThatWentNowhereIsStagedAgainOnceItsLastHoldHasEnded`.
