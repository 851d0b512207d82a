# A reader's failed job kept erased rows in the bucket

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** A reader's statement failed. The table's owner then deleted a row and expired every earlier snapshot. The row's file
stayed for as long as that job could be resumed, which is 24 hours, and the owner could not see the job.

**Cause.** A job that can be resumed pins the versions that it used.

**Fix.** `KeptWorkWatch` gives up the work of a job that holds up an erasure. That also deletes the job's own copies of the rows.

The first version gave up the work only if its user had lost the right to read, which left every other reader able to delay an erasure.
The second gave it up at any expiry, which broke the promise of a resume, and the manual and the simulator's oracle were weakened to match.
Now an expiry says which snapshots it leaves and whether it erases any row. [The options are with the design](../erasing-beside-kept-work.md).

**Test.** `RunningRightsTest.aReadersFailedJobKeepsNoErasedRows`, `KeptWorkAndExpiryTest`,
`UpkeepTest.anExpirySaysWhichVersionsAndWhetherAllRowsSurvive` and `ResumedJobsTest.onlyAnExpiryThatErasesRowsOfItsSnapshotsEndsTheChanceToResume`.

**Cost.** New fields at level 6. An erasure that takes a job's snapshot, a colleague's rebuild and a refresh still end the chance to resume
that job. A retry then starts from the beginning.
