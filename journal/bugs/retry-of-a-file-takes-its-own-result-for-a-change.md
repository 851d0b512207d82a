# The retry of a file took its own result for a change

**Found by** a tester of the fixes, a model that wrote none of the code. The bug was never released.

**How it showed.** A file read an output into a work table, and its query replaced that output. `--retry` of the finished file was
refused as changed.

**Cause.** The hash of the earlier statements' inputs covered the version at the query's own path, which the job itself had raised.

**Fix.** The hash leaves out that path's versions. The leader already checks that the newest was made from the key's result.

**Test.** `SoundRetriesTest.anAppendIsARepeatThoughAnEarlierStatementReadsItsOutput`, which was seen to fail without the fix.

**Cost.** None. A new version at another path that an earlier statement reads still counts as a change, even if it was made from the
job's result.
