# A restore took the rights on a dropped table away if another had been made under its name

**Found by** a tester of restores, a model that wrote none of the code, as a lead. The simulator found the rest, in 12 of 6,000 seeds.

**How it showed.** A table was dropped and made again. After a restore the old one had no readers, and no owner if another user had made the new one. The manual promises what it had when it was dropped.
The opposite also happened. If the log had been rebuilt since the drop, a grant that was revoked before the drop came back, provided that the new table had it.

**Cause.** The log keeps no revocations, so a restored entry was cut down to the rights of the last entry of its name, in case one had been revoked there.
And a rebuild forgot the rights of dropped entries, so that only the name was left to go by.

**Fix.** An entry whose line the log can follow is judged by that line. `DroppedRights` notes, for each name and user, the last commit that took a right, and only such a user is also judged by the later entry.
Summaries and closing copies hold those rights and notes, and a rebuild follows the copies after them. A new log is raised to the bucket's level before the catalog is restored, so that it may hold them.

| Other option | Why not |
|---|---|
| Ignore the later entry | A `REVOKE` on it would not hold |
| Apply each revocation to the dropped entries of that name | dbt renames a table before it drops it, so the name would not match |
| A flag on the later entry | It is lost when that is dropped and made again, as some jobs do every night |

Three more faults of the same code showed in the simulator.

- After a log and a bucket had gone back together, and the log had been rebuilt, nothing told its revocation from another history's commit of that number. The note now names its commit.
- A better backup lost a grant after three acceptances. One that meets a disk whose changes of rights the log has too no longer counts as a change itself. Only the simulator shows that, with seed 1061005754.
- After such a fork and a takeover, a log that could name no common commit took the former cluster's backup for a stranger's, and so ignored its own revocations. An entry that both know now shows that they are related. Seed 1062009430 showed it, as one of 15,000,
  and `TakeoverTest.aRevocationHoldsOnTheFormerClustersBackupOfAnotherHistory` failed without the fix.

**Tests.** In `RestoresTest`: `soItDoesIfAnotherUserHasMadeATableOfItsName`, `aRightThatWasTakenFromALaterTableOfItsNameStaysTaken` and `aRebuiltLogStillKnowsTheGrantsOfADroppedTable`, which failed without the fix,
and `aRebuiltLogTellsItsRevocationFromAnotherHistorysCommitOfThatNumber`. The simulator's `TableFate` now gives one right answer for every grant.

**Cost.** About 100 bytes for each name and user that lost a right, within the same 1 MiB, and up to that much more in each summary.
