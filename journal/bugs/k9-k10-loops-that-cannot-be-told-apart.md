# Two loops that the cluster can't tell from their opposites

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** A key that has succeeded no longer runs again unasked, and is not returned once an input has changed. The retry is refused until it says `--on-change keep` or `rerun`. That covers both the files that came round and the late ones. Two things are beyond reach. A first run or a declared rerun on files that hold an old total equals one on fresh files. And late rows that arrive only inside a version which was made from the key's own result look like the next day of an append, so that retry returns its job. The test is `RetryModelTest`, `RetriedAppendTest.aCorrectionOfAnAppendIsNeitherIgnoredNorAppliedBesideIt`.

## As it stood in 0.4.0

These are **open**. Earlier checks by models found them (K9 and K10), and the tester of histories gave them triggers.

**An append through files.** A task does `get total`, `put` of those files, and a query that adds a day to them and replaces
`total`. Its retry reads files that have changed, so it runs again and adds the day twice.

**A loop that is no append.** `b` is made from `a`, and `a` is then corrected from `b`. A retry of the first job reads its own
result back, so it returns its old job, marked as a repeat, and `b` lacks the correction.

**Why neither has a fix.** The cluster sees keys, hashes and versions. In the first case those are the same as for a job that
reruns on late data, which the manual promises. In the second they are the same as for the first step of a retried append, which must not run
again. Any rule gives one answer to both of a pair. Refusing would end the ordinary use with the odd one.

Matching a stored file's checksum to a published one was weighed. It catches only an untouched copy, and people take rows out of the cluster in order to change them.

Running a key again if its result was [only consulted](../what-a-step-takes.md) was weighed too, since no row of it can then be doubled. But let the first task list the ids that the total lacks, the second add
those, and a third report them. A retry of the first would replace its list with an empty one, and the report would lose its rows.

**What was fixed of them.** A plain `--key` of a forgotten append is refused, a reservation names 4,096 outputs and not 20, and a loop among
paths alone no longer counts. [which-versions-made-a-result](../which-versions-made-a-result.md) has the design.

**Tests,** expected to fail: `RetriedAppendTest.rowsThatGoRoundThroughFilesAreAppendedOnce` and `aLoopThatIsNoAppendTakesLateData`.
