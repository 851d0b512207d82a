# A relayed 503 had no `Retry-After`

**Found by** a tester, a model that wrote none of the code, whose part was clients and histories.

**How it showed.** During a failover, a follower's answer to the page had the wait only in its body.

**Cause.** `Follower.relay` copied only the status and the body.

**Fix.** It copies that header too.

**Test.** `FollowerTest.aRelayedRefusalSaysWhenToAskAgain`.

**Cost.** None.
