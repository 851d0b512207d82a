# A query was refused just after a MinIO node had come back

**Found by** the script of [an earlier bug](minio-replace-keeps-deleted-files.md), in two runs. A third run on the same code passed.

**How it showed.** A query failed with "only 3 disks gave their names".

**Cause.** The look for hidden folders wanted the names on every disk that a node counts as answering. A node that has come back is counted before all its peers use its disk.

**Fix.** An object is on at least a write quorum, so the names suffice if fewer disks than that are silent. Among four nodes with one disk each, three always do. To wait for the last disk would have held up queries for no gain.
If one node has as many disks as a write quorum of one set, such a query can still be refused, since the answer does not say to which set a disk belongs.

**Test.** `MinioDisksTest.namesNeedOnlyADiskOfEveryWriteQuorum`. The fault depends on timing, so only the script shows it on real nodes.

**Cost.** None.
