# A glob whose last file has gone reads an output that it used to leave out

This is **open**.

**Found by** a tester of [the fix for folders](empty-export-turns-a-table-into-its-outputs.md), a model. 0.3.0 has it too.

**How it showed.** `orders/2027-*` left out an output at `orders/2027-forecast`. A `put --replace` then emptied `orders/2027-01`, and the glob gave the forecast's rows with no notice.

**Cause.** A glob that matches only outputs is a table of outputs. `put` guards whole folders, and `orders/` still had last year's files.

**Why it has no fix.** `put` can't know the globs that people use. The reader sees the same bucket and the same request as for a glob that was meant for outputs, such as `orders/summary-*`.

| Option | Why not |
|---|---|
| Refuse a wildcard that finds outputs in a folder that has files | Publishing summaries among a table's files, and reading them by a glob, is an ordinary use |
| Take a `_SUCCESS` among the matches for a sign of files | It covers Spark's empty export, but not a partition that was dropped whole |

Neither was built.

**Test.** `LocationsTest.aGlobWhoseLastFileHasGoneStillLeavesOutAnOutput` is marked as expected to fail.
