# A restore dropped every grant on a table that had been replaced since the backup

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** After a restore, a user was denied a table and a view that the night had replaced, though nothing was
revoked.

**Cause.** An entry's later state was sought by its id alone, and a replacement has a new one. The simulator's oracle
did the same.

**Fix.** An entry that the log lacks is compared with the one of its name. Among copies that are given up, replacements
are followed one by one.

An entry that the log had dropped still came back without grants, since the log could not tell which of them were revoked
first. From level 6 on, `DroppedRights` keeps the last owners and direct grants of dropped entries, up to 1 MiB.
`RestoresTest.aTableDroppedSinceTheBackupComesBackWithItsGrants` and `butNotWithThoseThatWereRevoked` failed without it.
The simulator's two oracles had taken every drop for a revocation, and now go by the grant that a table had when it was dropped.

**Test.** `RestoresTest.aTableThatWasReplacedKeepsTheGrantsThatNobodyRevoked`.

**Cost.** None.
