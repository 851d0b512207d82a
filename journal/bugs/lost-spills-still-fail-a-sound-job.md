# Twenty lost spills failed a sound job

**Found by** a tester of the core, a model.

**How it showed.** Storage lost what an attempt had spilled and not yet committed, twenty times in 30 s. The job failed with hours of its deadline left.

**Cause.** No roll-back covers such an object, so its loss was charged like that of a JAR, which nobody can write again.

**Fix.** The loss of an attempt's own object, or of a list of segments, is storage's fault. It costs nothing, and the task pauses. An object of another attempt that nothing
names is still charged, since only job code can have kept that name.

**Test.** `FailureOwnerTest.storageThatKeepsLosingAnAttemptsSpillsIsWaitedOutToo`.
