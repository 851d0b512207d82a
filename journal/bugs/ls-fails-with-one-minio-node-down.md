# `ls` failed while one of four MinIO nodes was down

**Found by.** A tester of storage, a model that wrote none of the code. No release had the bug.

**How it showed.** With one particular node stopped, a plain `mayfly ls` exited 1 after 120 s. 0.3.0 listed. The change that caused it had also made
`MinioNodeLossTest` list a folder in place of the bucket, which is undone.

**Cause.** [Only the walk without a cap is sure to be whole](minio-leftovers-cut-a-listing-short.md), and it needs the node that its prefix picks. A shorter prefix
stood in if that was down, and the empty prefix has none.

**Fix.** Longer prefixes stand in too. The client asks MinIO's `inspect-data` which names the disks hold, and lists the prefix with each next character
that occurs. One whose node is down is split again. The names include leftovers, so they only say where to list.

| Option | Why not |
|---|---|
| List the top folders with a delimiter, and walk each | That listing has the cap too. Files that were deleted directly at the top count against it, and can't be seen |
| Try every next character | A quarter of them pick the same node and must be split again, without end |
| Write a key that sorts last, and see whether it is listed | It shows that two disks got that far, and a file may need the third. A listing would also write to the user's folders |

**Test.** `MinioNodesTest.theBucketIsListedWholeWhileItsKeeperIsDown`, with 1,100 leftovers at the top of each of three disks, and `MinioNodeLossTest`.

**Cost.** It needs `admin:InspectData`, which can read every file of MinIO's disks, so only its root key should have it. That is the key that `up` and the manual use. A key with
`admin:StorageInfo` alone still waits for the node. The reply is sealed in a format of MinIO's own, which the client must open.
