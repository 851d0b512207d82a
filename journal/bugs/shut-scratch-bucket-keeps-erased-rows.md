# Erased rows stayed in a scratch bucket that had been shut

It was a known issue, and was never released.

**How it showed.** A scratch bucket denied requests while a job was swept. Its exchanged rows stayed there for good.

**Cause.** A sweep took a denial for an empty bucket, so that it would not hold up the others.

**Fix.** It still passes over that bucket, but the job does not count as swept, and tries again every five minutes. The log already says which jobs are unswept, so any leader goes on.
A sweep of each whole bucket was weighed. It would have to take unknown jobs for dead ones.

**Test.** `ScratchUseTest.aBucketThatWasShutIsSweptOnceItOpensAlsoByAnotherLeader`, which failed without the fix. `oneThatStaysShutHoldsUpNoOtherAndKeepsNoJobBeyondTheHistory` failed without the bound. Both script the bucket's answer, which `RefusedPathsTest` checks against a mock store.

**Cost.** A job gives up once the history would have dropped it, or once jobs fill half of the schedulers' room. Its objects then stay.
