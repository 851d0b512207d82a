# A start that met a full disk made a sound disk look old

**Found by.** A tester of recent fixes, a model that wrote none of the code, in [the guard against old disks](minio-node-on-an-old-disk-gives-a-wrong-count.md).

**How it showed.** After a `start` whose writes failed, the next one moved a current folder aside and had it rebuilt.

**Cause.** The disk's count of starts was truncated before it was written, and an empty one read as zero.

**Fix.** The count only grows, so it is written in place. A new file and a rename would need room, and a sync of the folder.

**Test.** `MinioFoldersTest.aFailedDiskKeepsNoneFromStarting` covers a write that fails. Only the tester's script has one that fails after the file is open.

**Cost.** Nothing.
