# A job kept the rights of an administrator who had been demoted or removed

**Since 0.7.0 [users are in the log](../users-in-the-log.md),** and the code and the tests that this entry names are gone.

**Found by** the tester of the operator's tools, a model that wrote none of the code.

**How it showed.** Two administrators' updates waited for a worker. One was made untrusted and the other removed, and both updates then
committed.

**Cause.** A job's reservation says whether its user is an administrator, and the core never hears of a change of `users`.

**Fix.** `DemotedUsers` reads the file each second, and has the leader cancel the jobs of a user who has been removed or trusted less for
two rounds. Cancelling every job whose user is missing would be simpler. But a new leader with an old copy of the file would then end sound
jobs, so only a removal that the member has seen counts.

**Test.** `UsersFileTest.theJobsOfAUserWhoIsDemotedOrRemovedEnd`.

**Cost.** A demoted user also loses jobs that their grants would allow. A job can still commit in those two seconds. A removal while no
scheduler led [was fixed later](failover-skips-the-cancel-of-a-removed-users-jobs.md).
