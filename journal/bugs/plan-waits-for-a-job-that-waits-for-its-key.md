# Near the limit on tasks, two jobs with one key waited for each other

**Found by** a model that read the code.

**Cause.** The key's holder waited for room to plan more tasks, and counted on the end of a job that waited for its key.

**Fix.** That job counts as stuck too. So the usual rule applies: if the stuck jobs fill the limit, the last to wait fails and says why.

**Test.** `TaskRoomTest.aPlanDoesNotWaitForTheRoomOfAJobThatWaitsForItsKey`.
