# Members warned "Failed to take a snapshot within timeout"

**Found by** a tester, which was a model, with frequent snapshots.

**Cause.** By reading, Ratis never cancels a request's timer, and that fails whichever request is open 30 s later. The member asks again if it still wants a snapshot, so none was lost.

**Fix.** That timeout is no longer reported as a failure.

**Test.** None. The two would have to meet by chance, after 30 s.
