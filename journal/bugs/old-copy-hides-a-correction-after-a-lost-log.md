# Once a bucket had been copied, a later loss of the log hid a correction

**Found by** a tester of the fixes, a model, who read the change and then showed it on real processes.

**How it showed.** Long after a copy, a day was corrected at the same size, and the log was lost. The retry exited 0 as a repeat, with 200 where the input had 250.

**Cause.** Files from before the acceptance of a copy were compared by size. An emptied log found the old copy again, and took it to have ended just now.

**Fix.** Files are compared by their bytes: see [the rule](../what-makes-two-inputs-the-same.md).

**Test.** `CopiedBucketTest.anOldCopyHidesNoCorrectionAfterALossOfTheLog`.
