# A lookup that was refreshed between a day's two steps got the next day refused

**Found by** a tester of the fixes, a model. The fix for [table-in-a-lookups-loop-drops-a-day](table-in-a-lookups-loop-drops-a-day.md) had brought it in, and no release had it.

**How it showed.** Each day staged the total, filtered by a lookup, in one shared path. The lookup was refreshed from the total between day 2's two steps. Day 3's staging was refused on every try.

**Cause.** The lookup came from an older staged version and had gone into no newer one, so it counted as stale rows.

**Fix.** An input is [harmless](../what-a-step-takes.md) if the step only tests current rows against it, or joins a new edition of a table that it has joined before.
A random model then showed that the refresh itself could be refused, as a late step of an append at the lookup's path. A job may now make a table anew from later versions of the same inputs.

**Test.** `StaleInputsTest.aLookupMayBeRefreshedBetweenTheStepsOfAnyDay` and `AppendShapesTest.noStepIsRefusedWhileEachDayEndsBeforeTheNextBegins`.
