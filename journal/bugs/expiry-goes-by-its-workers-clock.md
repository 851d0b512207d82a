# An expiry went by its worker's clock

**Found by** a tester, a model that wrote none of the code, as a lead from reading.

**How it showed.** In a test, the snapshots that an expiry kept did not depend on the cluster's time. So a worker whose clock is fast expires snapshots that are younger than the threshold, and a slow one keeps older ones.
A store refuses requests that are over 15 minutes off, which bounds the error unless the store's clock is wrong too.

**Cause.** Commits are dated by most schedulers' clocks, but `Expiry.staying` asked its own machine.

**Fix.** It uses the time in its grant, as every other commit stage does. No other commit stage dates a snapshot by its own clock.

**Test.** `UpkeepTest.anExpiryGoesByTheLeadersClockAndNotByItsWorkers`, which failed without the fix.

**Cost.** None.
