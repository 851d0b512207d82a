# `accept-loss` made the administrator the user of a table's upkeep

**Found by** two testers, models that wrote none of the code. The bug was never released.

**How it showed.** After a restore, a table's upkeep ran as the administrator. So it was outside its owner's cap, and went on after that user's rights had ended.

**Cause.** Upkeep belongs to the last user to have given the table a head as its owner, and `accept-loss` runs an expiry to renew deletions.

**Fix.** An expiry leaves that user as it is.

**Test.** `DeclaredUpkeepTest.theExpiryThatFollowsALossLeavesTheUpkeepToItsUser`, which failed without the fix. It runs that expiry, and no restore.

**Cost.** None.
