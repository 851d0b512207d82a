# A failover, a restart or a typo let a removed user's jobs go on

**Since 0.7.0 [users are in the log](../users-in-the-log.md),** and the code and the tests that this entry names are gone.

**Found by** a tester, a model that wrote none of the code, as a lead. Another such tester showed the typo on real processes.

**How it showed.** With a copy of `users` for each scheduler, the followers got theirs and the leader stopped before it got its own. The next leader left the removed user's job running.
The same happened if the file changed while all schedulers were down, or if anyone's line was malformed. A removed user's `DELETE` then committed.

**Cause.** Each process remembered in memory how far it had seen a user trusted, and forgot a loss of trust as soon as it had no job to cancel. A follower never has one. It also acted only on a wholly sound file.

**Fix.** `users-seen` already says who has left, so the leader now cancels the jobs of every name there that lost its tokens. That file also notes who was trusted. Only a leader strikes that out, once its
cancels are in the log. A malformed line shields only the name that it begins with.

| Other way | Why not |
|---|---|
| Cancel the jobs of every name with no line | A new leader with an old copy would end sound jobs |
| Have a follower note which jobs ran when it got its copy | The old leader goes on admitting more until it gets its own |
| Judge each job by its record alone | Only a statement on tables says that its user was not trusted, and only from level 6 |

**Test.** `UsersCopiesTest` and `UsersFileTest.anothersTypoKeepsNoRemovedUsersJob`, which were seen to fail without the fix. The tester's script passes.

**Cost.** A member with its own copy of the file acts on a loss of trust when it first leads, however late that is. It spares the jobs whose record says that they were admitted without trust.
So it can cancel, once, a sound job of that user that is still being planned, that reads no table, or that runs below level 6. A job can still commit in the seconds before its cancel.
