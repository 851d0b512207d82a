# A correction that was taken back ran a day's third step over a later day

**Found by** a tester of the fixes, a model.

**How it showed.** A day's file was corrected and put back, and its first two steps ran each time. The retry of its third step exited 0, and replaced the next day.

**Cause.** [A fix](one-missing-table-hides-a-changed-one.md) added hashes of the jobs that were read to a listing, and a result's work was named by the whole listing.

**Fix.** The work leaves those hashes out.

**Test.** `CleanedUpInputTest.aCorrectionThatIsTakenBackDoesNotRunADaysThirdStepAgain`.
