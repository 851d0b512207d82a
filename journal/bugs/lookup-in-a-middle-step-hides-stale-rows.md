# A late append of three tasks dropped a later day, if its middle task read a fresh lookup

**Found by** a tester of the clients, a model.

**How it showed.** Day 1 was staged, and day 2 ran whole and refreshed a lookup from the total. Day 1's second task filtered its rows by that lookup, and its copy exited 0 and dropped day 2.

**Cause.** The check for a stale input beside a fresh one looked only at the last job's own sources.

**Fix.** `StaleInputs` [checks every step](../what-a-step-takes.md) since the newest version.

**Test.** `RetriedAppendTest.aFreshLookupInAMiddleStepDoesNotHideStaleStagedRows`, with `aFirstStepMayReadTheTotalAndAnOldLookup` for the other side.

**Cost.** A step that is the first to take columns from a lookup of an older total is refused, unless it keeps all of the total's rows.
