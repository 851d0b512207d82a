# A busy leader ended lost leases at a fifth of the allowed rate

**Found by** a model, on [a fleet of 10,000 workers](../losing-machines-at-the-peak.md). Lost leases ended at 70 to 100 a second where 500 were allowed, so their tasks waited 25 s.

**Cause.** The limit was 25 in each tick, and a tick is due every 50 ms. But only one tick is queued at a time, so a leader whose loop is full ticks less often.
With a tick every 250 ms, the core ended exactly 100 a second. The fleet's ticks were not timed, so that this was its cause is inferred.

**Fix.** The limit follows the leader's listening clock. That clock gains at most 250 ms in a tick, so a leader that is slower still stays below the rate.

**Test.** `ExpiryRateTest`, which ended 100 leases in place of 500 without the fix.

**Cost.** None known.
