# A member that died as the cluster grew was said to stop it until its return

**Found by** a model that read the code.

**Cause.** The first floor among five needs all four answers, and the manual said to wait.

**Fix.** None was needed in the code. A member that waits still takes a replacement, and the manual now says so. Until the new members have caught up, only three disks hold the log, which no fix can change.

**Test.** `GrowthTest.aMemberThatDiesAsTheOthersGrowCanBeReplaced`.
