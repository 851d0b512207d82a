# A disk that had finished healing counted as healing for good

**Found by.** A tester of recent fixes, a model that wrote none of the code, in [the guard against old disks](minio-node-on-an-old-disk-gives-a-wrong-count.md).

**How it showed.** One disk had once been replaced and healed. When another's folder was later copied, `start` refused to rebuild it, and the store stayed down.

**Cause.** `MinioFolders` looked only at whether MinIO's file about the healing existed. MinIO keeps it, with a flag.

**Fix.** It reads that flag.

**Test.** `MinioFoldersTest.aDiskThatHasFinishedHealingIsSound`.

**Cost.** Nothing.
