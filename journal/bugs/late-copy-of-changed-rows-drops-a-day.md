# A late copy dropped a day if its staging step computed a column

**Found by** a tester of the fixes, a model. The level for changed rows had reopened [an earlier bug](copy-that-filters-a-stored-column-drops-a-day.md).

**How it showed.** Each day staged the total with `age + 1` and a `batch` column, and the copy read all days with `WHERE batch = DAY`. After day 2's copy and day 3's staging, day 1's copy
exited 0 and dropped day 2. So it did if staging set the total's own `batch` anew, or had a retention.

**Cause.** Only unchanged copies counted as two days. All others passed as the parts of one.

**Fix.** Copies of every row count as days again, unless they are joined, or the job takes rows from the table itself. Without that exception, fees and interest that were summed from the total each day were refused for good.
The form with a retention is [still open](copy-that-filters-a-stored-column-drops-a-day.md).

**Test.** `DailyUpdatesTest.aCopyThatPicksAmongCopiesOfEveryRowIsRefusedOnlyIfItIsLate` and `twoPostingsOfADayAreNoSuchCopies`.

**Cost.** Two such postings are refused if one step picks them among all days', and two more steps merge and copy them.
