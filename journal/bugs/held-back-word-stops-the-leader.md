# A worker's held-back word stopped the leader

**Found by** a tester, a model that wrote none of the code. No release had this.

**How it showed.** The look for a job's key was slow, and its worker was paused for longer than a lease. When the look ended, the leader threw and stopped.

**Cause.** The worker's failure had been held back until the key was known, together with its proxy. The worker had since been given up, and had come back with a new proxy. Acting on the old one removed the new one from the leader's list.

**Fix.** A held-back word is dropped unless its proxy is still the worker's, and still has that attempt.

**Test.** `KeyLookupTest.theWordOfAWorkerThatWasGivenUpMeanwhileIsDropped`, which threw in the same way without the fix. The simulator had not found it in 2,700 seeds with tables.
