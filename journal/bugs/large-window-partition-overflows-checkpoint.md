# A checkpoint of over 768 KiB failed three kinds of sound job

**Found by** the testers of SQL and of the core, which are models.

**How it showed.** A window over 14 GB kept 9,949 objects. A shuffle into 4,096 partitions had 78 segments with notes of
20 KiB (`many-partitions-overflow-a-checkpoint`). A planning task returned 7,600 of its allowed 8,000 tasks
(`plan-within-8000-tasks-fails`). Each failed with "do not fit in one checkpoint".

**Cause.** A frame on a worker's connection held 1 MiB, and nothing kept a checkpoint's lists within that.

**Fix.** A checkpoint may take 24 MiB, as a submitted plan may, and a task saves once its new segments fill a quarter of
that. [long-messages.md](../long-messages.md) has the options.

**Test.** `TaskAttemptTest.aCheckpointMayKeepAHundredThousandObjects`,
`WorkerIT.aTaskSavesBeforeItsSegmentsOutgrowACheckpoint`,
`JobLifecycleTest.aLongCheckpointIsCommittedAndReachesTheNextWorker` and `FrameDecoderTest`. All three scripts pass.

**Cost.** The workers' protocol is version 2.

**Still open.** A task that keeps over about 300,000 objects fails, with a message that states the limit. At the window's
rate that is about 400 GB in one partition. Each checkpoint names all that it keeps, and an entry of the log is bounded, so a fix
needs checkpoints that name only what changed, and a grant that is fetched in parts. That was not built. Compression was sized instead: a list of 500,000
typical names shrinks from 43 to 6 MB. That would only move the limit, and every member would still hold the names in full for each such task.
`TaskAttemptTest.aCheckpointMayKeepHalfAMillionObjects` is marked.
