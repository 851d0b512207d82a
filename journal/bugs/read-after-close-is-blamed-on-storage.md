# A job's own bug was retried without end as a storage fault

**Found by** the tester of the core, a model.

**How it showed.** A task that read a stream after closing it stayed "waiting for storage". So did one with an empty
key, or an extension that made a key too long.

**Cause.** `Reads` and `Writes` took every `IOException` from the store's client for storage's fault, including the
client's complaints about how it was called.

**Fix.** They check the call before they make it: the stream is open, the key is one that a store can hold, and an
extension has at most 200 characters. A read that fails on an interrupted thread is not storage's fault either.

**Test.** `TaskAttemptTest.aTasksOwnMistakesWithStorageAreNotBlamedOnStorage`. `aFailedUploadFailsTheCheckpoint` used the
long extension to make storage fail, and now uses a long job id. The script's job fails after three tries.

**Cost.** None.
