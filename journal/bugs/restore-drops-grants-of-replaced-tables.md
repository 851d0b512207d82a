# A restore dropped every grant on a table that had been replaced since the backup

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** After a restore, a user was denied a table and a view that the night had replaced, though nothing was
revoked.

**Cause.** An entry's later state was sought by its id alone, and a replacement has a new one. The simulator's oracle
did the same.

**Fix.** An entry that the log lacks is compared with the one of its name. Among copies that are given up, replacements
are followed one by one.

**Still open.** An entry that the log has dropped comes back without its grants, which are printed. The log can't tell
which of them were revoked first.
`RestoresTest.aTableDroppedSinceTheBackupComesBackWithItsGrants` shows this, and is marked as expected to fail.

**Test.** `RestoresTest.aTableThatWasReplacedKeepsTheGrantsThatNobodyRevoked`.

**Cost.** None.
