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
`TaskAttemptTest.theHandOffHearsWhatAnOpenSegmentHolds`.

**Cost.** A resumed reader of an exchange takes a few round trips to fill its link. A task with a large open file hands off 0.8 s sooner.

## A grouping's table

A grouping loads its whole table in each life, and sized it by memory alone. Once the table was more than a life can read, the job
failed. The operators of a task now keep at most a quarter of what a life can fetch. `memoryBudget()` is unchanged, since job code relies on it.

These runs grouped 280,000 keys of 36 bytes, with lives of 5 s and links of 8 Mbit/s.

| The link's speed is taken from | Result |
|---|---|
| Nowhere | Fails after 32 s |
| `--link-mbit`, which was chosen | Succeeds in about a minute, if the operator has set that option |
| That, or the fastest timed write if it is less | Succeeded in 65 to 69 s in three runs from SQL, but failed in `DoomedTest` |
| That, or the speed of the attempt's own transfers, looked at again for each batch | `DoomedTest` failed after 19 attempts, since "the last step and the checkpoint after it were not done" |
| The same, with the spills' buffers sized by it too | It failed in the same way after 15 |

A measured speed comes too late. The first life saves a table before any write has been timed, and its successors can't restore that in time.
With the attempt's own speed, the hand-offs failed, and they still go by the stated link until a write has been timed. A speed that was timed during trouble would also shrink every table on a sound cluster.

**Test.** `PipelineTaskTest`.

**Cost.** None with Lambda's link and lives of over 16 s. Shorter lives spill sooner.

**Still open.** If `--link-mbit` is many times too high, such a grouping still fails.
`DoomedTest.aGroupingThatOutgrowsWhatALifeCanRestoreSucceeds` leaves it at 625 for a link of 8, and is marked.
[parquet-task-stands-still-on-a-slow-link.md](parquet-task-stands-still-on-a-slow-link.md) has the queries over Parquet.
