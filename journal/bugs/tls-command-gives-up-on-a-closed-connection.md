# With TLS, a command gave up on a connection that closed during the handshake

**Found by** a tester of the operator's tools, a model.

**How it showed.** The schedulers restarted behind port forwarders, and `wait` exited at once with "no scheduler can be reached".

**Cause.** Every `SSLException` counted as a cluster that was never there. Tries were counted too, where members were meant.

**Fix.** A handshake that fails for an I/O error is an outage like any other, and each member must be absent.

**Test.** `SchedulerApiTest.waitsForAPortThatClosesDuringTheHandshake`.
