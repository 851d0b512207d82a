# A constant that two days shared let a late copy drop one

**Found by** a tester of the fixes, a model.

**How it showed.** Each day staged a changed copy of the total with its `batch` and `'web' AS source`, and the copy picked its day by a range. The late copy exited 0 and dropped a later day.

**Cause.** Two results with a constant in common were taken for [parts of one day](two-postings-a-day-block-every-later-day.md).

**Fix.** They are two days if any constant differs.

**Test.** `DailyUpdatesTest.aCopyThatPicksAmongCopiesOfEveryRowInAnyOtherWayIsRefused`.
