# The bytes that a query read told a value in a row that a view hides

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** A view's reader asked for `pay > N` 18 times. Each query read no bytes exactly when N was above the hidden pay.

**Cause.** A reader's condition leaves out files by their bounds, which cover the hidden rows. `Secrecy` hid such a job's stages and cause,
but not its counts, cost, progress or attempts.

**Fix.** All of those are concealed, also in lists and totals, and for the job that lists a large table's files, which a second tester
found. A day's spending is rounded up to a cent for an untrusted user, since two
exact sums give the cost of the job between them.

That left the query's time, and whether it met a tiny cost limit. So a scan behind a view that can hide rows now ignores the bounds of files and
row groups, if its user may not read the table directly. It still leaves out partitions. Keeping every condition above the view would hide
their sizes too, but a query of one day would then read every day.

**Test.** `HiddenValuesTest.noAnswerDependsOnAHiddenValue`, which also has conditions that would fail on a hidden row, and
`theWorkOfAQueryDoesNotShowWhetherAHiddenRowMeetsItsCondition`.

**Still open.** The time shows how large a partition is, hidden rows included. A condition that is slow to compute may also run on hidden rows.
`HiddenValuesTest.theWorkOfAQueryDoesNotShowAHiddenPartition` shows the first, and is marked as expected to fail.

**Cost.** A view's reader sees no progress and no cost for such a job, and it reads whole partitions, even for the view's own filter.
