# Two postings a day got every later day refused

**Found by** a tester of the fixes, a model. The first form of the [record of columns](../where-columns-come-from.md) had brought it in, and no release had it.

**How it showed.** Fees and interest were summed from the total each day, and booked by `post/* WHERE day > YESTERDAY`. Every booking after the first was refused.

**Cause.** Any two results with every row of one version counted as [two days](late-copy-of-changed-rows-drops-a-day.md).

**Fix.** Changed copies count only if their constants differ, in a step that takes no rows from the table itself. Asking that they share no constant was tried first, and
[lost a day](shared-constant-hides-a-rival-day.md).

**Test.** `DailyUpdatesTest.twoPostingsOfADayAreNoSuchCopies`.
