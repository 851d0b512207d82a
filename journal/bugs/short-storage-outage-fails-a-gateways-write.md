# Storage that was away for 11 s failed a gateway's write for good

**Found by** the tester who checks a record against the promises, a model that wrote none of the code. Seed 9302 of the table checker met it first. 0.5.0 has it too.

**How it showed.** A write met a conflict, and the store restarted while its next try was planned. The client was told that the statement could not be planned, and it was closed. No row was wrong.

**Cause.** A request that had used up its tries ended in a plain `IOException`. The gateway and the driver took only a missing leader for something that passes.

**Fix.** Such a request ends in a `StorageDownException`. The gateway then answers 503, for a first try and a query too, and the driver leaves the statement open and names `mayfly wait`.

**Test.** `StorageOutageTest` and `OneOutcomeTest.aClientThatCannotReachStorageLeavesTheStatementOpen`. Both were seen to fail without the fix.

**Cost.** While storage is down or full, a gateway's client asks again until its own patience ends, where it failed after 10 s.

**A regression.** The tester of that fix, also a model, found that one object which MinIO could not rebuild now meant 503 for ever. A read is therefore no outage if the store keeps cutting its replies,
or still says that a key beside it is missing. It fails with the object's key. `MisbehavingServerTest.aReadThatAlwaysFailsIsAnOutageOnlyIfAnotherFailsToo` tests the second case, and the tester's script the first.
