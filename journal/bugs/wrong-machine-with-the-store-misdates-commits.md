# One wrong machine misdated commits if it also ran the store

**Found by** a tester of the latest fixes, a model. It came with [the fix of signatures](l77-first-clock-after-an-outage-fails-jobs.md), and was never released.

**How it showed.** The leader and the store shared a clock that was 10 minutes ahead. A confirmed insert was dated in the future, and a query as of a moment later lacked its row.

**Cause.** The store had been given a vote on the cluster's time, so that machine voted twice.

**Fix.** The store votes only on the time of signatures. A silent member now keeps its vote for good, where it lost it after a minute. Otherwise a wrong leader would
return to its own clock while a member is down, and the store would no longer stop it by refusing its requests.

**Test.** `MajorityTimeTest.aStoreOnAWrongMachineDatesNoCommit`.

**Cost.** If most members' clocks are wrong alike, they outvote a leader that is right.

`MajorityTimeTest` was run against six planted faults, and caught each: the store votes on commits, it has no vote on signatures, a silent member is forgotten, a slow answer votes, nobody is outvoted, and a read's time always binds.
