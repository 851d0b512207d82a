# A constant that two days shared let a late copy drop one

**Found by** a tester of the fixes, a model.

**How it showed.** Each day staged a changed copy of the total with its `batch` and `'web' AS source`, and the copy picked its day by a range. The late copy exited 0 and dropped a later day.

**Cause and fix.** They are those of [a late copy of changed rows](late-copy-of-changed-rows-drops-a-day.md), which no longer looks at constants.

**Test.** `DailyUpdatesTest.aCopyThatPicksAmongCopiesOfEveryRowIsRefusedOnlyIfItIsLate`.
