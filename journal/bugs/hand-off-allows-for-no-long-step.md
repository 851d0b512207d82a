# A hand-off allowed no time for a step that waits for a slow link

**Found by** a tester, which was a model, as a lead: four jobs on lives of 8 s failed on a link of 16 Mbit/s that `--link-mbit` stated rightly.

**How it showed.** It repeated with 48 MB of Parquet from pyarrow, in five columns. A copy, a sort, a window and a join all failed with "the last step and the checkpoint after it were not done".
Two jobs over the same rows as CSV, and two that made a table of them, succeeded.

**Causes.**

- A step that met the end of several pages waited 1.5 to 2.2 s for the next ones, and the hand-off began 0.8 to 1.6 s before the end. So a worker began a step that could not end, and lost those before it.
  After a restore of 5 s there had been no periodic checkpoint either.
- By reading, the hand-off assumed 40 MB/s for uploads until some worker had timed a large one, whatever the stated link. That was my first guess, and mending it alone saved neither of two jobs.

**Fix.** An attempt that has had a long step takes one more checkpoint, by that much before its hand-off. Its last step may still outlast the life, but the work before it is kept.
Uploads are assumed to be no faster than the stated link.

The first fix handed off at that moment instead. A tester of it, a model, showed that a function whose first call takes 45% of a life then got one step in each life, and never finished.
With the checkpoint, that job takes 54 s, against 50 s on 0.5.0.

These are single runs on lives of 8 s, with 12 workers on four busy cores.

| | Join | Copy and sort | Window |
|---|---|---|---|
| Before | Fails as above | Fail as above, within a minute | Fails as above |
| An earlier hand-off | 262 s | Fail after two minutes, since "restoring took 5.2 s and left no time to work" | Fails in that way |
| **One more checkpoint** | 148 s | The same, after 2.5 to 3 minutes | At 94% when the run was ended, after 279 s |

**Test.** `WorkerIT.savesALongStepBeforeItBeginsAnotherLateInItsLife`, and in `OutOfTimeTest`: `itSavesBeforeAStepThatMayOutlastTheLife`, `aLongFirstStepDoesNotShortenTheLife` and
`theHandOffAllowsForTheStatedLinkBeforeAWriteIsTimed`.

**Cost.** One more checkpoint in a life that has had a step of over half the usual margin, which is 5 s at full size.

**What remains.** A successor must fetch a dictionary and a page of each column, which here is up to 10 MB of the 16 MB that a life carries. A step and a save then barely fit, or don't.
Saving after the first step of a try that follows such a failure would get more of these jobs through. It was not built, since each life would then advance a task whose later step never ends, and renew its tries.
`OutOfTimeTest.aLifeThatBarelyFetchesThePagesOfAScanStillSavesAStep` is marked.

With the early hand-off put back, `itSavesBeforeAStepThatMayOutlastTheLife` and `aLongFirstStepDoesNotShortenTheLife` failed. With neither fix, the case in `WorkerIT` failed.
