# A worker whose heap thrashes counts as lost

**Found by** the tester of the engine, a model, with [a wide `MERGE`](merge-of-a-wide-table-runs-out-of-memory.md).

**How it showed.** The task was tried until its deadline, and never reported a lack of memory.

**Cause.** The serial collector goes on while it frees anything. A small program that kept two thirds of its small objects filled a heap of 1.6 GB in 5 s, and got its `OutOfMemoryError` after 65 s.
Its timer thread ran between the collections at first, and no longer once the last bytes were going. A worker has lost its lease by then.

| Option | Result |
|---|---|
| The timer reports a heap that is 80% full, with collections at 90% of 4 s | Tried first, and no worker reported. I guessed that no thread runs between such collections, which that program showed to be wrong. Why it failed is not known |
| The parallel collector, which has a limit on its share | The same program took 120 s to fail, on a busy machine |
| The timer reports once collections leave eden three quarters full, and have taken 90% of 2 s | A tester of it, a model, showed that it failed sound jobs: one with a large array that stayed in eden, and one with a cache behind a `SoftReference` |
| The same at nine tenths, and only if the timer then can't allocate a fiftieth of the heap | Built in dcb4a32a, and undone. Another tester, also a model, showed that it failed a sound job with 1,435 MB alive in a heap of 1,638 MB, which otherwise ends in 17 to 24 s. With 1,400 MB it passed |

With the `MERGE`'s own fix taken out and the third option, the tester's script ended with "the task ran out of memory" within 80 s. The last option is slower, since its allocation waits for more collections.
In its one run, on busier cores, workers logged four failed attempts and a lost one in the first two minutes, and the job had not ended when the script gave up at 150 s.

**Why it is open.** Both watches failed sound jobs for good, which is worse than a doomed job that is slow to fail. One that spares an attempt that advances was not tried.

**Test.** `WorkerIT.reportsAHeapThatIsSoFullThatItOnlyCollects` is expected to fail.
