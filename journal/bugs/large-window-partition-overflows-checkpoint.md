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

## Over 300,000 kept objects

That fix left a limit of about 300,000 kept objects, or 400 GB in one partition of a window. Compression would only have moved it: a list of 500,000 typical names shrinks from 43 to 6 MB,
and every member would still hold the names.

From level 6, a list of over 12 MiB goes into an object of its own. The checkpoint names that object and the folders of the attempts that wrote the others. No sweep takes anything from such a folder,
and the loss of an object in it rolls the task back.

A tester of that fix, a model, showed that a resumed task failed once its list had shrunk below 12 MiB, since its head had not named those objects. A checkpoint may now name any object in a folder that its head keeps.

**Test.** `TaskAttemptTest.aCheckpointMayKeepHalfAMillionObjects`, which had been marked, `KeptFoldersTest`, and `ManyKeptObjectsTest` on real processes. The last two failed with the fix taken out. No window of that size was run, and the simulator's workers keep no folders.

**Cost.** Two new fields. Such a task writes its whole list at each checkpoint, and its spent objects stay until it keeps nothing in their folder. The worker's heap still holds the list.
