# The simulator forgot a revocation of another history

**Found by** the simulator, at seeds 1063007554 and 1063012842 of 0.6.0 and at others since.

**How it showed.** After a restore, a grant was given up although "the log still had it".

**Cause.** The simulator was wrong. In each run a grant was revoked, and a backup was then restored in which its table had been dropped with the grant. A new table took the name and was granted, and an older backup brought the first table back.
The cluster rightly kept the revocation, as `RestoredLinesTest.aRightStaysTakenThoughABackupWasTriedInWhichItsTableIsDropped` requires. The oracle looked only at the log's present history, and took the new table's grant for the old one's.

**Fix.** It allows that grant to go if the log has met such a revocation and has dropped the table. Seed 1071002533 then showed the same with a revocation on a namesake that had no grant, which the cluster also keeps on purpose.

**Test.** Both seeds pass on 0.6.0 with only the oracle mended. A seed names a run for one version only, so none is kept as a test.
