# A copy step that took another day's rows went on reporting success

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** A job is now refused if any input was made from an older version of the path that it replaces, or by way of a path that several keys have written, whatever its query does. A shared path that holds only new rows closes no loop, and is beyond reach: reading it equals reading a lookup that is refreshed daily. The test is `RetriedAppendTest.aCopyFromAPathThatTwoKeysHaveWrittenNeedsAllowLoop`.

## As it stood in 0.4.0

**Found by** a tester of the fixes for retries, a model.

**How it showed.** With one staging path, day 2's rows were removed from it, day 3 staged its own, and day 2's copy took those.
When day 2 was run again, both its tasks exited 0 and its rows never reached the total.

**Cause.** Nothing ties a copy's key to the key that staged its rows, so the copy's result counted as applied.

**Fix.** A key is refused, not answered, if the rows that wait in its input were first staged before its own job and were
replaced by the ones that it took. The first wrong copy still exits 0, since it looks just like day 3's, but day 3's own copy is
then refused.

**Test.** `RetriedAppendTest.aCopyThatTookAnotherDaysRowsDoesNotAnswerForItsOwn`.

**What is open.** That first wrong copy can happen whenever staged rows were replaced before their copy: on an append's first day, or after an `rm` of the
staging path. Refusing every copy while some staged rows are outstanding would also refuse the next day's sound one. `aCopyFromASharedPathSucceedsOnlyIfItsOwnDayArrives`
is marked as expected to fail. A staging path for each day has no such gap.

Refusing the copy whenever an earlier version at its staging path went nowhere was weighed again. A daily output that a weekly job folds back into its input has just those
versions, six days in seven, so that ordinary job would be refused every week.

[What each step takes](../what-a-step-takes.md) does not tell them apart either. Let the daily job add the week so far to a base, and the weekly one copy that over the base. Its first two days and its first copy
are then the marked test's three jobs, with the same plans, paths and versions. Only the names of the keys differ, which mean nothing to the cluster. One must succeed and the other must not, so no rule can serve both.
