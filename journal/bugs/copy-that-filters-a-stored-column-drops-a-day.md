# A copy that picked its day by a stored column dropped a later day

**Found by** a tester of the fixes, a model.

**How it showed.** Days 1 and 2 were staged in `staged/DAY`. The copy read all of `staged`, with `WHERE batch = DAY`. Day 2 was copied and then day 1, which exited 0 and dropped day 2.

**Cause.** Both copies had the same sources, so the second seemed to lack nothing that the first had.

**Fix.** If the staging step writes its day as a constant, and the copy asks for a column to equal one, the copy [reads only that day](../where-columns-come-from.md), as with a folder's name.

For any other filter, a step is refused if it picks rows among two copies of one older version, unless its query is the one that made the newest version. Refusing any other query with the same
sources was weighed. That would stop a daily report with a date in its query, and would miss the late copy once day 3 is staged, when its sources are no longer the same.

**Test.** `DailyUpdatesTest`, with the shapes that begin "picked"; `StaleInputsTest.aCopyThatPicksAmongTwoCopiesOfAnOldTotalIsRefused` and `aCopyMayPickAmongDaysThatWereStagedInTurn`; `KeyedSubmitTest.aLateCopyThatPicksItsDayByAStoredColumnDropsNoDay`.

**Cost.** With such another filter, day 3's sound copy reads just what day 1's late one does, so it is refused too until the two are removed.

**What is open.** A late copy can go unnoticed if it picks its day by a range, a subquery or a column that is no constant, and the staging step filters or joins the total, or is a `TaskJob`. Those are also
the plans of a day in two parts, and of a weekly job that takes the last seven of some daily outputs. Counting two results as days if they differ in a constant that the filter reads was
weighed, and would refuse that weekly job for good. `DailyUpdatesTest.aCopyThatPicksAmongFilteredCopiesIsRefused` and `StaleInputsTest.aCopyThatJoinsAndPicksAmongFilteredCopiesIsRefused` are marked as expected to fail.
