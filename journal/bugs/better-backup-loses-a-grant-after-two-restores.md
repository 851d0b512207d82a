# A better backup lost a grant after two accepted losses

**Found by** the simulator, at one seed of 2,500.

**How it showed.** A grant was given up with an old backup. The log then went back to a state that had it, and that loss was accepted too. A better backup that had the grant then lost it, with a line that said so.

**Cause.** The second acceptance counted itself as a change of rights, which no backup can have, though the log and the disk knew of the same last change.

**Fix.** It keeps that change's number if both have it.

**Test.** `RestoredLinesTest.aBetterBackupKeepsAGrantThatTwoAcceptancesGaveUp`, which failed without the fix.

**Cost.** None.
