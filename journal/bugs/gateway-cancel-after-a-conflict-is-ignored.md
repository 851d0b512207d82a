# A cancel through a gateway was ignored just after a conflict

**Found by** the tester of leads, a model that wrote none of the code.

**How it showed.** A `DELETE` met a conflict between two polls. The cancel got 204, and the next poll planned the statement again
and committed it.

**Cause.** The gateway cancelled only the job in its cursor, and left the next round's key open.

**Fix.** The leader's cancel follows the statement, and the gateway asks the leader whether another try is due.

**Test.** `GatewayOutcomeTest.aCancelJustAfterAConflictEndsTheStatement`.

**Cost.** One more request for each cancel, and two for each job that fails.
