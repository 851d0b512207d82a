# A correction that is taken back across a copy runs an old day again

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** A key that has succeeded no longer runs again unasked, and is not returned once an input has changed. The retry is refused until it says `--on-change keep` or `rerun`. The test is `RetryModelTest`.

## As it stood in 0.4.0

**Found by** the model in `RepeatedDaysTest`. It was not shown on real processes.

**How it shows.** A day's first task runs, runs on a corrected file, and runs on the first file again, with a copy of the bucket in between. Its second task has only ever seen the first file's rows.
It runs again all the same, and replaces a later day with those rows.

**Cause.** Files are compared only with those of their key's last run. The first file has another ETag since the copy, so the third run counts as new work.

**This is open.** Knowing a source by its key and bytes alone would close it. But a nightly task would then be skipped whenever new input gave its source the same rows, though another task had used its scratch path since.
Comparing with every earlier run of the key would read the files once for each style.

**Test.** The seeds of `RepeatedDaysTest.TAKEN_BACK` are marked as expected to fail.
