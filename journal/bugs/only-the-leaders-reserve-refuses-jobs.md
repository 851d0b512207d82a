# Only the leader's disk reserve refused jobs

**Found by** a model that read the code.

**Cause.** The leader did not know of the others' disks, so a majority could fill up while it took new jobs.

**Fix.** It asks them every second, and refuses jobs while a majority is short. One short follower refuses none, since the cluster outlives it.

**Test.** `DiskTest.aLeaderReportsThatAMajorityIsShortOfRoom`.
