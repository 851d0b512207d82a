# A start-up cache from another kind of processor could crash a worker

**Found by** earlier reading of the JDK's bug reports.

**How it showed.** It was not reproduced, since only one kind of processor was at hand.

**Cause.** Before 25.0.5, the JDK's cache can hold adapters that were compiled for the processor that made it.

**Fix.** `worker.args` sets `-XX:-AOTAdapterCaching`.

**Test.** `WorkerIT.theImagesEntryPointTrainsACacheAndStartsFromItWithNoOldFiles` shows that the cache still loads, and reads the
option from the running worker. It fails without the option. No test shows the crash.

**Cost.** A worker makes those adapters as it starts.
