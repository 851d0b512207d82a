# A task's own mistake in reading an object was blamed on storage

**Found by** a tester of recent fixes, a model.

**How it showed.** A task read its spill at the wrong offset, and threw `LostObjectException` when its check failed, as the API asks. Its job waited for storage until its
deadline. 0.3.0 had failed it in 7 s.

**Cause.** Losses of [spills](lost-spills-still-fail-a-sound-job.md) and of [committed objects](sixth-loss-by-storage-fails-a-job.md) had been freed of their limits, and the
worker passed on whatever a task claimed. A misread segment would have rolled back its writer for as long.

**Fix.** The worker keeps a checksum of what each of the last 4,096 reads gave the task. When the task claims a loss, the worker reads that object whole. If it is sound and
those reads match it, the failure is the job's. The tester's job now fails after three tries, with its trace.

Reading the object whole is not enough by itself. A part that was damaged on its way would then count against a sound job.

**Test.** `ClaimedLossTest`.

**Cost.** One more CRC-32C over what tasks read of stored objects, which was not measured. A damaged object is read whole before its loss is reported, for at most 30 s or an
eighth of a life. A claim that can't be checked in that time, or about an object that the attempt never read, is believed.
