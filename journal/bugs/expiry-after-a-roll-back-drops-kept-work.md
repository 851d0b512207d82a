# An expiry after a roll-back dropped work whose snapshot stayed

**Found by.** A tester, a model that wrote none of the code, as a lead that it had no time for.

**How it showed.** A job failed, an insert into its input was rolled back, and an expiry took only that insert's snapshot. The job could no longer be resumed. No row was
lost, since the statement could run anew.

**Cause.** An expiry reports one version from which all snapshots stay. After a roll-back, the versions whose snapshots stay are not one run.

**Fix.** The catalog knows which versions were rolled back. So the expiry speaks only of the others, and work that read one of those versions counts as having lost its snapshot.
A list of runs in the expiry's record was the first idea, and would have been a new format.

**Tests.** `KeptWorkAndExpiryTest.aReaderOfRowsThatWereRolledBackKeepsNone` and `UpkeepTest.anExpirySaysWhichVersionsAndWhetherAllRowsSurvive`, which failed without the fix,
and `ResumedJobsTest.anExpiryAfterARollBackLeavesTheWorkOfAJobWhoseSnapshotStays`.

**Cost.** Work that read a version which was then rolled back goes at an expiry that erases rows, even if that snapshot stays. A resume would have had to read the table again anyway.
