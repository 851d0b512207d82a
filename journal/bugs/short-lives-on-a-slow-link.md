# Sound queries failed or stood still with short lives on a slow link

**Found by** a tester, a model, who saw it once. It was then repeated with eight queries over 55 MB, lives of 7 s and links of
24 Mbit/s, so that a life moves 21 MB at most. Lambda's moves 47 GB.

**How it showed.** Three queries succeeded. Two failed with "the last step and the checkpoint after it were not done", and three had
not moved after eight minutes.

**Causes and fixes.**

- An exchange's reader saw no block until a whole request, of up to 32 MiB, had arrived. It now takes each block as it comes.
- Its 24 requests shared the link, so that even the first block could take longer than a life. A resumed task now starts with one
  request, and adds more as it reads.
- The hand-off allowed for queued uploads, but not for the 16 MiB that an open output file can hold before it is queued. It now does.

The join and the copy that had failed then succeeded, and the sort advanced in every life while it read its input. With lives of 20 s,
all eight succeed.

**Tests.** `FetcherTest`, `WriteTurnTest.theHandOffAllowsForWhatOpenSegmentsHold` and
`AttemptTest.theHandOffHearsWhatAnOpenSegmentHolds`.

**Cost.** A resumed reader of an exchange takes a few round trips to fill its link. A task with a large open file hands off 0.8 s sooner.

**Still open.** A grouping loads its whole table in each life, and sizes it by memory alone. Once the table is more than a life can
read, the job fails. With 7 s lives a window over Parquet also failed, and a distinct count over it stood still, since their first row group took
most of a life. Sizing `memoryBudget()` by the link and the lifetime would bound the table. That was not built: the link's speed is
only an estimate, and job code relies on the documented budget. `DoomedTest.aGroupingThatOutgrowsWhatALifeCanRestoreSucceeds` is marked.
