# The access log showed a try's heading before its SQL

**Found by** `GatewayFaultsTest.realClientsLoseAndDoubleNothingThroughKilledGatewaysAndAKilledLeader`, which failed. No release had it.

**Cause.** [The one driver of statements](../one-outcome-for-a-statement.md) puts a line for the next try at the start of a job's source. The API left it out, but the access log did not.

**Fix.** It too reads the source through `JobSource.of`. The test is unchanged, and the fix costs nothing.
