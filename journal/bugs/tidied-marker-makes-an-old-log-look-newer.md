# A log that lacked one confirmation took the bucket for the older one

**Found by** the simulator, at one of 50,000 seeds with tables, on a cluster at level 6. It was not tried on real processes.

**How it showed.** The log went back to between the writing of the last marker and its confirmation. The cluster said that the *bucket* was older, and `accept-loss` gave up the last commit without asking and without naming it.

**Cause.** Old markers are deleted sixteen at a time, and that had just taken the one which the old log had last confirmed. A sealed commit on an older bucket counts as a write that was meant for another disk.

**Fix.** The marker that was confirmed before the newest always stays. Level 7 already kept it, as a round's base, which I learnt only when the first test passed without the fix.

**Test.** `VouchingTest.aLogThatLacksOnlyTheLastConfirmationNeverTakesTheBucketForAnOldOne`, whose case at level 6 failed without the fix.

**Cost.** One more small object.
