# One storage folder that was a mount point kept the cluster down

**Found by.** A tester of the latest fixes, a model that wrote none of the code. No release had the bug.

**How it showed.** One of four MinIO folders was copied to a new disk, which was mounted in its place. `up` exited 1 with "Device or resource busy".

**Cause.** [A copy is set aside](minio-node-on-an-old-disk-gives-a-wrong-count.md), and that renamed the folder itself.

**Fix.** Its contents move to `.mayfly-old-N` inside it, which MinIO ignores. MinIO's own folder goes last, so that a move which is interrupted is taken up again.

**Test.** `MinioFoldersTest.theFolderOfAnOldDiskStaysInPlace`.

**Cost.** The old contents share the disk with the rebuilt ones until they are deleted.
