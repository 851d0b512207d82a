# One failed disk of four kept MinIO from starting

**Found by.** A tester of recent fixes, a model that wrote none of the code, in [the guard against old disks](minio-node-on-an-old-disk-gives-a-wrong-count.md).

**How it showed.** One disk refused all access, and the store ran on. After `stop`, `start` failed on that disk, and the whole store stayed down. 0.3.0 started.

**Cause.** `MinioFolders` counts each start on every disk, and any error ended the start.

**Fix.** A disk that can't be read is not judged, and one that can't be written is left out. Its own start is then not counted elsewhere, so it does
not look old when it works again.

**Test.** `MinioFoldersTest.aFailedDiskKeepsNoneFromStarting`.

**Cost.** An old disk that can't be read at the start, and works again later, is noticed only at its next start.
