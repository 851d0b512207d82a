# A MinIO node that died during `put --replace` brought deleted rows back (partly open)

**Found by.** A model that was trying to repeat a failed `put`, with three loops of `put --replace` while nodes were killed and restarted.

**How it showed.** One of 88 puts exited 0, and nine files that it had deleted were counted. With one of four nodes killed during 200 deletes,
two of the first six rounds left four and seven files on two disks. Once the node was back, one count was 7 and not 0, and the other job failed.

**Cause.** The node had passed a delete to only two disks when it died. The next try went to another node, which first looks the object up. Two of its
three disks lacked it, so it answered 204 and deleted nothing. The third copy and the dead node's are a read quorum.

**Fix.** After a delete that took several tries, `CutOffDelete` sends MinIO's forced delete, which goes to every disk without that look. It also removes the
folder of the key's name and all old versions. So it is sent only if that folder is empty and the bucket has never kept versions, and no `put` stores under such a name while a
try could still arrive. Otherwise the delete fails if a disk is away, and says to run it again once all are up.

| Option | Why not |
|---|---|
| A batch delete as well | By MinIO's source it makes the same look first |
| Overwrite the key, and delete it again | A crash in between leaves an empty file or manifest, and a late write could replace a newer file |
| Always fail while a disk is away | A repeat would not list the file, so it would succeed and leave it |

**Still open:** that repeat, if the first run failed in this way or died with the node, and it is run while the node is still down.

**Test.** `MinioNodesTest.aDeleteThatWasCutOffLeavesNoCopyOnADiskThatAnswers`. The last part of `aDeleteThatWasCutOffSparesTheFolderOfItsName` is expected to fail.

**Cost.** A listing and a second delete for each delete that was sent twice. On a versioned bucket, or with a key that may not ask about that, a node's death can fail a `put`, `prune` or `rm`.
