# A keyed write that was reported as failed committed later

**Found by** the tester of clients, a model that wrote none of the code.

**How it showed.** A second send joined its key's job, which was cancelled. Both sends failed. A paused gateway then woke with a
copy of the second send's first request, and committed.

**Cause.** A send that joins uses no submit key of its own, and nothing closed that key.

**Fix.** A gateway closes a write's own key before it reports any failure, and follows a job that it finds there. It does not
close the key at the join, since a gateway of 0.5.0 would take that for a failure while the joined job commits.

**Test.** `GatewayOutcomeTest.aSendThatJoinedAFailedJobStartsNoneLater`.

**Cost.** One more request for each write that fails.
