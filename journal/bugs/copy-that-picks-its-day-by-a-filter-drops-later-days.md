# A retried day wiped all later days, if its copy picked the day by a folder filter

**Found by** a tester of the clients, a model.

**How it showed.** Each day was staged in `staged/day=D`, and the copy read `staged` with `WHERE day = $day`. Day 1 stopped before its copy, and
days 2 and 3 ran. Day 1's retry exited 0 twice, and left a total of days 0 and 1.

**Cause.** A reservation named every output under the location, also those that the filter left unread. So day 1's rows seemed to have reached the total.

**Fix.** The planner tells the catalog of each scan in the finished plan, with its folder filter, and only the outputs that pass count as read.
The filter is asked about the folder, not its files, so that an output with no rows is left out too.

**Test.** `KeyedSubmitTest.aCopyThatPicksItsDayByAFolderFilterReadsOnlyThatDay`.

A copy that picks its day by a stored column has [its own entry](copy-that-filters-a-stored-column-drops-a-day.md).
