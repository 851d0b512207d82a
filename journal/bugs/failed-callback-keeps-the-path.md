# A callback that threw left its output path reserved

**Found by** a tester of the clients, a model.

**How it showed.** In the Java client, the callback that hears a job's id threw. The submit failed, and its path stayed taken until the reservation ended.

**Cause.** The callback ran outside the block that gives a reservation up.

**Fix.** Its failure gives the reservation up too.

**Test.** `SubmitterTest.aCallbackThatThrowsFreesThePath`.
