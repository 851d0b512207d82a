# An upgrade test failed if its gateway stopped between two inserts

**Found by** a model, once, when `LastReleaseTest` shared four cores with another run of itself.

**How it showed.** `Inserts` got a `ConnectException` during an upgrade. `RollingUpgradeTest` has the same helper.

**Cause.** Trino's JDBC driver repeats a statement's later requests for two minutes, but its first only after a timeout. At a closed port, version 484 failed in 117 ms.
The helper passed only because the gateway nearly always stops in the middle of a statement. The manual promised as much as the helper assumed.

**Fix.** The first request starts nothing, so the helper repeats a statement whose first request failed. Any other error still fails the test, and the table must still hold each number once.
The manual says that a new statement fails at once, and may be sent again.

**Cost.** None. The product is unchanged, since no process can answer for a gateway that is down.
