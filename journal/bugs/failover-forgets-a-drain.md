# A failover forgets a `drain`

**Found by** a model that read the code.

**How it shows.** `drain` says that a host gets no task for 30 s. A leader that takes over in that time gives it one.

**Cause.** A drain is not logged, and the command repeats it only until the host is empty.

**Fix.** None has been tried.

**Test.** `TwoReleasesTest.aDrainOutlastsAFailover`, marked as expected to fail.
