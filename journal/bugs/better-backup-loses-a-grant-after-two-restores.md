# A better backup lost a grant after two accepted losses

**Found by** the simulator, at one seed of 2,500.

**How it showed.** A grant was given up with an old backup. The log then went back to a state that had it, and that loss was accepted too. A better backup that had the grant then lost it, with a line that said so.

**Cause.** The second acceptance counted itself as a change of rights, which no backup can have, though the log and the disk knew of the same last change.

**Fix.** It keeps that change's number if both have it.

**Test.** `RestoredLinesTest.aBetterBackupKeepsAGrantThatTwoAcceptancesGaveUp`, which failed without the fix.

**Cost.** None.

**Still open.** The simulator has since found the same with a log that went back to between two changes of rights. The log and the disk then name different last changes, and nothing shows that the one led to the other.
Their numbers are close, but two histories share numbers, and a wrong guess would bring back a revoked right. So the grant is given up and printed, and such a seed still fails.
`soItDoesIfTheLogWentBackToBetweenTwoChangesOfRights` is marked as expected to fail.
