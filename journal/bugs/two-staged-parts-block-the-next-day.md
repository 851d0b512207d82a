# A day that was staged in two parts blocked every later day

**Found by** a tester of the fixes, a model. The [first form of the levels](../what-a-step-takes.md) had brought it in, and no release had it.

**How it showed.** Each day staged one part of the total for each region, and its copy read all days with `WHERE batch = DAY`. All ran in order, and every copy after the first was refused.

**Cause.** Any two filtered copies of one version counted as [two days](copy-that-filters-a-stored-column-drops-a-day.md).

**Fix.** Filtered copies count only in a step that reads nothing current, which is never so for days that run in order. Whole copies always count.

**Test.** `StaleInputsTest.eachDayMayBeStagedInTwoPartsButNoOldOneIsCopiedAgain`.

**Cost.** The late copy of a filtered total goes unnoticed once a later day is staged. It then reads just what that day's sound copy does.
