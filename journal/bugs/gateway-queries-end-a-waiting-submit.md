# Other users' queries ended a command that waited for room

**Found by** the tester of the core, a model that wrote none of the code.

**How it showed.** A load waited after a 429. Gateways' queries left the history meanwhile, and the load was refused as older than
the history.

**Cause.** A waiting submit repeats one request, with the time of its first try, and every forgotten job moves the history's
start.

**Fix.** A submit that is refused so after waiting has sent no plan, so it plans again with a new time. The leader also lets a
next try through for as long as it has the try before.

**Test.** `OneOutcomeTest.aSubmitGoesOnIfTheHistoryPassesItWhileItWaitsForRoom`, and
`StatementLineTest.queriesThatLeaveTheHistoryNeitherBarATryNorReopenIt`.

**Cost.** It is planned at most 10 times. A statement that waits at a gateway keeps its time, since a copy of its request may be
late, and so can still end as `ABANDONED_QUERY`. With a newer time it could run again once that copy's job was forgotten.
`StatementLineTest.queriesThatLeaveTheHistoryDoNotBarAWriteThatWaitsAtAGateway` is marked as expected to fail.
