# A MinIO node that died during `put --replace` brought deleted rows back

**Found by.** A model that was trying to repeat a failed `put`, with three loops of `put --replace` while nodes were killed and restarted.

**How it showed.** One of 88 puts exited 0, and nine files that it had deleted were counted. With one of four nodes killed during 200 deletes,
two of the first six rounds left four and seven files on two disks. Once the node was back, one count was 7 and not 0, and the other job failed.

If the command dies too, its repeat meets the same state. Killing both left no such file in eight rounds, so three were taken off two disks by hand.
The repeat exited 0 while the node was down, and the three were counted once it was back.

**Cause.** The node had passed a delete to only two disks when it died. The next try went to another node, which first looks the object up. Two of its
three disks lacked it, so it answered 204 and deleted nothing. The third copy and the dead node's are a read quorum. A repeat of the command did not even list the file.

**Fix.** After a delete that took several tries, `CutOffDelete` stores an empty object at the key, which reaches every disk that answers, and deletes that. It
uses an upload, which can complete only once. A repeated command does the same for the keys that the first had noted, whether or not they are listed.
`put` takes them from the journal's unended entries, and `prune` and `rm` from the copy of the manifest. That also covers a file that a killed `put` had half stored.

| Option | Why not |
|---|---|
| A batch delete as well | By MinIO's source it makes the same look first |
| MinIO's forced delete | Built first. It removes all old versions, so it failed versioned buckets, and [a late try took a folder](late-forced-delete-takes-a-folder.md) |
| Fail while a disk is away | One dead node would block a table until it is replaced |
| Skip the empty object if every disk answers | A node that has just started passes the health check before listings reach it, and that is when a command is likely to be repeated |

**Test.** `CutOffChangeTest` for the commands, and three in `MinioNodesTest` from `aDeleteThatWasCutOffLeavesNoCopyOnADiskThatAnswers` on.

**Cost.** On MinIO with several endpoints, about ten more requests for each such key. Other tools can see the empty file for a moment, or until the repeat if the
command dies just then, and a versioned bucket keeps it as a version. Two prunes of one path that overlap can take this way without any fault.
