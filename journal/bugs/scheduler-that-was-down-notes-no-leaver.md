# A scheduler that was down gave a leaver's rights to a new user of that name

**Since 0.7.0 [users are in the log](../users-in-the-log.md),** and the code and the tests that this entry names are gone.

**Found by** a tester, a model that wrote none of the code, as a lead.

**How it showed.** One of three schedulers, each with its own copy of `users`, was down while a user was removed and another was added by hand under that name. It accepted the new token.

**Cause.** It never saw the file without the name, so to it the token had only changed.

**Fix.** Each member asks the others each second who has left, and with which tokens. If most of them name a leaver, it refuses any other token under such a name, and keeps the fact in its own `users-seen`.
Only names that were seen to lose a token are told, so a member whose copy is merely late locks nobody out.

| Other way | Why not |
|---|---|
| Take a token that changed while a member was down for a newcomer's | It would lock out a user who changed her token as the manual says |
| A record in the log | Members judge tokens before they have caught up |
| Ask only on becoming leader | A frozen member would delay every failover |

**Test.** `UsersCopiesTest.aMemberThatWasDownLearnsWhoHasLeftAndKeepsThat`, which was seen to fail without the fix, and `LeaversTest.anotherMembersOldCopyLocksNobodyOut`.

**Cost.** One small request a second from each member to each other. A member accepts such a token until most of the others have seen the removal and answered it. One that wrongly believes in a removal is not corrected, and needs `# inherits` as before.
