# A new JDBC statement fails while its only gateway restarts

This is **open**. **Found by** a model, once, when `LastReleaseTest` shared four cores with another run of itself.

**How it shows.** A statement that begins while nothing listens at the gateway's address fails at once with a `ConnectException`. It has not run. The manual of 0.5.0 promised that JDBC asks again for two minutes, and that
drivers wait for a gateway that restarts. A statement that has begun does go on.

**Cause.** Trino's JDBC driver repeats a statement's later requests after any failure. In version 484, `StatementClientV1.isTransient` lets it repeat the first only after a timeout or a `ProtocolException`.
At a closed port it failed in 117 ms. The upgrade tests passed only because the gateway nearly always stops in the middle of a statement.

**Why Mayfly can't fix it.** The kernel refuses the connection, so none of Mayfly's code takes part, and drivers must work unchanged. Only a process that outlives the gateway could answer. That is the load balancer
that the manual describes, and its own death has the same effect. A planned restart could overlap two gateways on one port, but both must ask to share it, which that of 0.5.0 does not.

**Test.** `GatewayFaultsTest.aNewStatementOfJdbcWaitsForAGatewayThatRestarts` is marked as expected to fail. It also requires that the statement has not run.

The upgrade tests' `Inserts` at first sent a statement again after any failure of its first request, and the manual was narrowed to match. A second reader saw that a running gateway which drops requests would then pass.
Now only a refused connection is excused, which is this bug, and the manual calls it one.
