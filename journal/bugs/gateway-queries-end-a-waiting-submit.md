# Other users' queries ended a command that waited for room

**Found by** the tester of the core, a model that wrote none of the code.

**How it showed.** A load waited after a 429. Gateways' queries left the history meanwhile, and the load was refused as older than
the history.

**Cause.** A waiting submit repeats one request, with the time of its first try, and every forgotten job moves the history's
start.

**Fix.** A submit that is refused so after waiting has sent no plan, so it plans again with a new time. The leader also lets a
next try through for as long as it has the try before.

A statement that waits at a gateway keeps its time, since a copy of its request may be late, and so ended as `ABANDONED_QUERY`. The leader now
remembers the hashes of the last 65,536 such keys that it has had forgotten, and lets any other through. A second start of the history, for writes alone, would have
needed a field in the snapshot and left waiting queries out.

**Test.** `OneOutcomeTest.aSubmitGoesOnIfTheHistoryPassesItWhileItWaitsForRoom`, and in `StatementLineTest`,
`queriesThatLeaveTheHistoryNeitherBarATryNorReopenIt` and `queriesThatLeaveTheHistoryDoNotBarAWriteThatWaitsAtAGateway`.

At first only the leader had the hashes, so a failover still ended such a statement. From level 6 they are part of the state, and of its snapshots. `norDoTheyAfterAFailover` was seen to fail without that.

**Cost.** A submit is planned at most 10 times. The hashes take up to 5 MB of each member's heap, twice that on the leader, and under 1 MB of a snapshot. Below level 6 a new leader has none.
