# A hand-off allowed no time for a step that waits for a slow link

**Found by** a tester, which was a model, as a lead: four jobs on lives of 8 s failed on a link of 16 Mbit/s that `--link-mbit` stated rightly.

**How it showed.** It repeated with 48 MB of Parquet from pyarrow, in five columns. A copy, a sort, a window and a join all failed with "the last step and the checkpoint after it were not done".
Two jobs over the same rows as CSV, and two that made a table of them, succeeded.

**Causes.**

- A step that met the end of several pages waited 1.5 to 2.2 s for the next ones, and the hand-off began 0.8 to 1.6 s before the end. So a worker began a step that could not end, and lost those before it.
  After a restore of 5 s there had been no periodic checkpoint either.
- By reading, the hand-off assumed 40 MB/s for uploads until some worker had timed a large one, whatever the stated link. That was my first guess, and mending it alone saved neither of two jobs.

**Fix.** The margin grows by the attempt's longest step, which the lease keeper hears before the next step begins. Uploads are assumed to be no faster than the stated link.

These are single runs, with 12 to 18 workers on four cores.

| Life | Before | After |
|---|---|---|
| 8 s | All four fail as above | The join succeeds. Three fail at one row, with "restoring took 5.2 s and left no time to work" or the like |
| 10 s | The window succeeds, with 5 failed attempts. The copy and the sort fail within a minute | The window succeeds, with none. The sort's scan is at 98% when the run's deadline of 400 s ends it. The copy fails as before, after two minutes |

**Test.** `WorkerIT.handsOffInsteadOfBeginningAStepThatWouldNotEnd`, and `OutOfTimeTest.noStepBeginsThatIsLikelyToOutlastTheLife` and `theHandOffAllowsForTheStatedLinkBeforeAWriteIsTimed`.

**Cost.** A worker hands off earlier by its longest step, also if that step only waited through a fault.

**What remains.** A successor must fetch a dictionary and a page of each column, which here is up to 10 MB of the 16 to 20 MB that a life carries. A step and a save then barely fit, or don't.
Saving after the first step of a try that follows such a failure would get more of these jobs through. It was not built, since each life would then advance a task whose later step never ends, and renew its tries.
