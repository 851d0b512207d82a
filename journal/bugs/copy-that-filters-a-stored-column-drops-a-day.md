# A copy that picked its day by a stored column dropped a later day

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** A job is now refused if any input was made from an older version of the path that it replaces, or by way of a path that several keys have written, whatever its query does. The test is `DailyUpdatesTest.aCopyThatPicksAmongFilteredCopiesIsRefused`.

## As it stood in 0.4.0

**Found by** a tester of the fixes, a model.

**How it showed.** Days 1 and 2 were staged in `staged/DAY`. The copy read all of `staged`, with `WHERE batch = DAY`. Day 2 was copied and then day 1, which exited 0 and dropped day 2.

**Cause.** Both copies had the same sources, so the second seemed to lack nothing that the first had.

**Fix.** A step is refused if it picks rows among two copies of one older version, unless its query is the one that made the newest version. Refusing any other query with the same
sources was weighed. That would stop a daily report with a date in its query, and would miss the late copy once day 3 is staged, when its sources are no longer the same.

**Test.** `StaleInputsTest.aCopyThatPicksAmongTwoCopiesOfAnOldTotalIsRefused` and `aCopyMayPickAmongDaysThatWereStagedInTurn`; `KeyedSubmitTest.aLateCopyThatPicksItsDayByAStoredColumnDropsNoDay`.

**Cost.** Day 3's sound copy reads just what day 1's late one does, so it is refused too until the two are removed.

**What is open.** The guard is complete only if the staging step keeps every row of the total. If it filters the total, the late copy goes unnoticed when it joins what it picks, or once
[a later day is staged](two-staged-parts-block-the-next-day.md). It always does if the staging step is a `TaskJob` or takes the total through an inner join. Those are also the plans of a job with two lookups, of a day in two parts, and of daily outputs that
look something up in a table which is rebuilt from them. All would be refused for good. [A record of each result's columns](../where-columns-come-from.md) mended this for a day that is a constant, and was undone. `StaleInputsTest.aCopyThatJoinsAndPicksAmongFilteredCopiesIsRefused` and `DailyUpdatesTest.aCopyThatPicksAmongFilteredCopiesIsRefused` are marked as expected to fail.
