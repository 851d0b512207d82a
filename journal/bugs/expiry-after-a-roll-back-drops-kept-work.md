# An expiry after a roll-back drops work whose snapshot stays

**Found by.** A tester, a model that wrote none of the code, as a lead that it had no time for.

**How it showed.** A job failed, an insert into its input was rolled back, and an expiry took only that insert's snapshot. The job could no longer be resumed. No row is
lost, since the statement can run anew.

**Cause.** An expiry reports one version from which all snapshots stay. After a roll-back, the versions whose snapshots stay are not one run.

**Fix.** **This is open,** and no fix has been tried. The expiry's record and the table's release would each need a list of runs.

**Test.** `ResumedJobsTest.anExpiryAfterARollBackLeavesTheWorkOfAJobWhoseSnapshotStays`, marked as expected to fail.

**Cost.** None.
