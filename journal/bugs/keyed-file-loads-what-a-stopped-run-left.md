# A keyed file loaded a stopped run's rows, or another day's renamed table

**Found by.** The model that made the first fixes of 0.6.0, which listed it as a known issue.

**How it showed.** Day 4 stopped after its insert, and day 5 loaded both days before it emptied the table. A file that renamed its
day to the staging name loaded the next day's table when it was retried.

**Cause.** The check looked only at commits after the file's first write, and no commit says which table a rename moved.

**Fix.** Both are refused. See [what a keyed file may read](../what-a-keyed-file-may-read.md#the-second-rule).

**Test.** `KeyedFilesTest.aFileThatEmptiesItsTableAfterwardsDoesNotLoadWhatAStoppedRunLeft` and
`aRetryDoesNotLoadATableThatAnotherDayHasRenamedToItsName`. Both were seen to fail without the fix.

**Cost.** A keyed file can't add to an inbox and then drain it. After a rename, a file goes on only for a user who can still read
that job.
