# A revoked grant came back after a backup was tried in which its table is dropped

**Found by** a tester of restores, a model that wrote none of the code. It was a regression of [this fix](restore-judges-a-dropped-table-by-its-namesake.md), and was never released.

**How it showed.** Monday's backup has a table with a grant, and in Tuesday's the table is dropped. An operator restored Monday's, revoked the grant, tried Tuesday's and went back to Monday's. The grant was back, and `accept-loss` said nothing of it.
A former owner came back in the same way.

**Cause.** The new log took the rights of dropped entries from the rebuilt catalog as they were. So it said that the table had the grant when it was dropped, and forgot that the old log knew better.

**Fix.** If the log has changed a right that the bucket does not know of, `SurvivingRights.ofDropped` narrows each dropped entry by the log's last state of its line, and by what was taken from a later entry of its name. One whose line the log does not know keeps no grants,
since an earlier restore may have taken it from the log after a revocation.

**Test.** `RestoredLinesTest.aRightStaysTakenThoughABackupWasTriedInWhichItsTableIsDropped`. Its three cases failed without the fix.
A second tester, also a model, showed that a first version missed the later entry, and `aRevocationOnANamesakeHoldsThoughSuchABackupWasTried` failed on that version.

**Still open.** That tester also found that a right on the schema comes back if the table was moved out of it between the restores, since the dropped entry keeps the schema that the backup gave it.
No fix was tried. `aSchemaLosesItsReaderAfterAMoveThoughSuchABackupWasTried` is marked as expected to fail.

**Cost.** Where the log does not know the line, a later restore also gives up grants that nobody revoked. It prints them.
With the fix, the simulator's seed 1000002014 breaks `RIGHTS_HOLD`, as one of 4,000 catalog seeds: after several restores, a grant that it expects to stay is given up and printed. That is this cost: the log had never known a table that a better backup had dropped. It is not mended.
The fix was kept, since a revoked right that comes back unannounced is worse.
