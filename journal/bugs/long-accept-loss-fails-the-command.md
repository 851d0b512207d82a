# `accept-loss` gave up after 2 minutes, while the leader went on

**Found by** a tester of the operator's tools, a model, who estimated that 8,000 receipts take that long.

**How it showed.** With slow storage, the command said that no scheduler led, though the acceptance was under way.

**Cause.** The leader answered 503 for a request that was not done in 20 s, and the client counted that as an outage.

**Fix.** While storage works, the leader answers 429 after 15 s, and the client says so and asks again. It does not pause, since an acceptance that failed in a pause
would be begun anew on whichever disk was there. Storage that fails is still an outage, and is named.

**Test.** `CopiedBucketTest.anAcceptanceMayOutlastTheWaitForALeader`, with slow requests in place of many.
