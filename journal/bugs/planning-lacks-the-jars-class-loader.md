# A job's planning did not find its JAR's resources

**Found by** a tester of the clients, a model.

**How it showed.** While a job was defined, the thread's context class loader did not have its JAR. So a `ServiceLoader` or a library's
look for its settings found nothing there, though it did on a worker.

**Cause.** Only workers set that loader.

**Fix.** `JobJar.plan` sets it while the job is created and planned.

**Test.** `SubmitterTest.planningFindsTheJarsResourcesThroughItsThread`.
