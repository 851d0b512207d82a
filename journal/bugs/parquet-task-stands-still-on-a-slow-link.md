# A Parquet task on a slow link was handed off before its first row

A tester, which was a model, saw it once. It was then repeated with links of 8 Mbit/s and a file from pyarrow with two columns of 4 MB.

## How it showed

With lives of 7 s, each worker fetched 5 MB for one batch of rows, and the job was 12% done after 22 workers. With 6.5 s it got no
row, and failed with "took steps without moving or changing its state".

## Cause

A row group that fitted the window of reading ahead was one request, so the second column's first page came after all of the first column.
That wait was a step, so the worker took it for work, and was handed off as soon as it ended.

## Fix

The window is at most a tenth of what a life can fetch, so the columns of such a group are fetched side by side. A resumed scan also loads
its dictionaries and pages as part of its restore. If those don't fit in a life, the job now fails with "restoring took 5.2 s and left no time to work".

A task that runs out of time also names its file, if it has opened only one. Of several, the worker can't tell which were only read ahead.

| Change | Result |
|---|---|
| Only loading pages in the restore | Fails after 30 s, at 38%, with the true cause |
| That, and the smaller window | Succeeds in 16 s, with three workers |

A window that starts small in every resumed task would need no speed to be known. It was not tried, since a wide file would then
open its columns one after another on fast links too.

## Test

`BoundedWorkTest.onASlowLinkNoColumnWaitsForTheWholeOfAnother` and `aSuccessorHasItsPagesBeforeItsFirstStep`.
`OutOfTimeTest.theFailureNamesTheFileThatWasBeingRead` and `TaskAttemptTest.anAttemptNamesItsInputOnlyIfItOpenedNoOther` cover the name.

## Cost

A resumed Parquet scan fetches its first pages before the operators' state, not after it. The window changes only where a life
carries under 640 MB. If `--link-mbit` is far too high, the job fails as in the table's first row.
