# The bytes that a query read told a value in a row that a view hides

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** A view's reader asked for `pay > N` 18 times. Each query read no bytes exactly when N was above the hidden pay.

**Cause.** A reader's condition leaves out files by their bounds, which cover the hidden rows. `Secrecy` hid such a job's stages and cause,
but not its counts, cost, progress or attempts.

**Fix.** All of those are concealed, also in lists and totals, and for the job that lists a large table's files, which a second tester
found. A day's spending is rounded up to a cent for an untrusted user, since two
exact sums give the cost of the job between them.

The other option was to keep a reader's conditions from pruning below a view. Only that would also hide the time that a query takes. It lost
because a query of one day through such a view would read every day.

**Test.** `HiddenValuesTest.noAnswerDependsOnAHiddenValue`, which also has conditions that would fail on a hidden row.

**Cost.** A view's reader sees no progress and no cost for such a job. How long it takes still depends on the files that it reads.
