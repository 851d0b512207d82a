# On Lambda, a worker's exit after job code counts as an error

**Found by** a model's reading about Lambda. Mayfly has not been run there.

**How it would show.** Lambda expects a runtime to ask for its next invocation. One that exits is counted as `Runtime.ExitError`, so jobs with their own code raise the function's error count.
With `Event` invocations, Lambda may also run such an invocation again. The leader takes a worker's end from its connection, so no task is charged.

**Cause.** A process that has run a job's own code must end. It replaces itself by `execve` only when another job waits for its sandbox, and never under AWS's managed runtime.

**Open.** The image could always replace itself, at the price of a billed start of a JVM for each such worker. That was not built, since only a run on AWS can show that it clears
the error and what it costs. It would not help under the managed runtime, or after a job has left a child process. The manual tells operators to expect the error.

**Test.** The last check of `WorkerIT.theImagesEntryPointTrainsACacheAndStartsFromItWithNoOldFiles` is marked. It shows the exit, and not how Lambda counts it.
