# Eight sweeps that kept failing stopped all clean-up

**Found by** a tester of 0.3.0, a model, by reading. It was shown on the scheduler's core, and not on real processes.

**How it showed.** With twenty jobs whose dead objects the store would not delete, a later job's dead object was still there after four minutes.

**Cause.** The janitor sweeps eight jobs at a time, and a sweep tried again for ever. Jobs are forgotten through the same eight places.

**Fix.** While others wait, a sweep that is a minute old and that storage refuses gives up its place, and goes to the back of the queue. A sweep is safe to begin again.

| Other way | Why not |
|---|---|
| Don't count failing sweeps | A key that has lost the right to delete would have every remembered job ask storage every 5 s |
| A fixed pause after a failure | Enough failing jobs, earlier in the history, still take every place |
| End every turn after a minute | A sound listing that takes longer would never finish |

**Test.** `FailingSweepsTest`.
