# A keyed file loaded a stopped run's rows, or another day's renamed table

**Found by.** The model that made the first fixes of 0.6.0, which listed it as a known issue.

**How it showed.** Day 4 stopped after its insert, and day 5 loaded both days before it emptied the table. A file that renamed its
day to the staging name loaded the next day's table when it was retried.

**Cause.** The check looked only at commits after the file's first write, and no commit says which table a rename moved.

**Fix.** The renamed table is refused. The stopped run's rows are **open**: a refusal was built and
[undone](../what-a-keyed-file-may-read.md#a-rule-that-was-undone), because it stopped sound files.

**Test.** `KeyedFilesTest.aRetryDoesNotLoadATableThatAnotherDayHasRenamedToItsName` was seen to fail without the fix.
`aFileThatEmptiesItsTableAfterwardsDoesNotLoadWhatAStoppedRunLeft` is marked as expected to fail.

**Still open.** A file's own expiry hides another's overwrite if one of its changes of columns had nothing to do, so day 4 loads
day 5. `OpenKeyBugsTest.aFilesOwnExpiryDoesNotHideAnothersCommit` is marked as expected to fail.

**Cost.** After a rename, a file goes on only for a user who can still read that job.
