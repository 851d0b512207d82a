# An expiry after a roll-back dropped work whose snapshot stayed

**Found by.** A tester, a model that wrote none of the code, as a lead that it had no time for.

**How it showed.** A job failed, an insert into its input was rolled back, and an expiry took only that insert's snapshot. The job could no longer be resumed. No row was
lost, since the statement could run anew.

**Cause.** An expiry reports one version from which all snapshots stay. After a roll-back, the versions whose snapshots stay are not one run.

**Fix.** The catalog knows which versions were rolled back. So the expiry speaks only of the others, and work that read one of those versions counts as having lost its snapshot.
A list of runs in the expiry's record was the first idea, and would have been a new format.

**Tests.** `KeptWorkAndExpiryTest.aReaderOfRowsThatWereRolledBackKeepsNone` and `UpkeepTest.anExpirySaysWhichVersionsAndWhetherAllRowsSurvive`, which failed without the fix,
and `ResumedJobsTest.anExpiryAfterARollBackLeavesTheWorkOfAJobWhoseSnapshotStays`.

**Still open.** A tester of the fix, also a model, showed that the work still goes if a commit that made no snapshot, such as a comment or an expiry, came between the snapshot and the job.
A roll-back undoes those versions too, although they had the snapshot that stays. No fix was tried.
It has no marked test. One with a comment in between showed the bug in two runs by itself, but not in a full run of the tests, so it was removed. Why it did not show there is not known.

**Cost.** Work that read a version which was then rolled back goes at an expiry that erases rows, even if that snapshot stays. A resume would have had to read the table again anyway.
