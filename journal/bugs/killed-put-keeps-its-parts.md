# The parts of a killed put were never freed

**Found by.** A tester of the core, a model, by reading.

**How it showed.** A put that was killed while it sent left its uploads on the bundled store for good, unless those names were put again. Even that put freed them only after
it had sent its own, so a file of half the free space could never be stored again.

**Cause.** No note names such uploads yet, and nothing can tell them from those of a live put or of another tool.

**Fix.** The bundled store ends an upload that has had no part for a day, as MinIO does. While it refuses writes for want of room, 10 minutes are enough, except for a job's, which the
scheduler ends. On S3 that takes a lifecycle rule, which the manual now gives. Having each put abort the earlier uploads of its names before it sends would fail
one of two puts that start together, and would not help names that are never put again.

**Test.** `AbandonedUploadsTest`, and `FullDiskTest.thePartsOfAKilledPutMakeWayForItsRepeat`.

**Cost.** A put of several files fails if it sends for over a day, or for over 10 minutes and the disk is full meanwhile.
