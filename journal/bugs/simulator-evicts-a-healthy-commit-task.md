# The simulator once evicted a healthy commit task

This bug is open. No fix has been tried, and it has no test yet.

**Found by** the simulator, at da20246e with seed 1000000315.

**How it showed.** `HEALTHY_LEASES_LAST` broke, since `Recalls.outstays` ended a commit task's lease after 1.2 s with no fault. The seed passes on later commits only because the draws have changed.

**Cause.** It has not been diagnosed. It would cost time, and no rows.
