# On several erasure sets, a listing can show a deleted file and a sweep can leave a dead object (K2, K30)

**Found by** earlier work on MinIO's safeguards. It is open.

**How it shows.** For up to 15 s after a node starts, it may use too few of a set's disks while its health check passes. It then lists leftover copies, and acknowledges deletes
that it has not made. A job that names such a file fails, since the file can't be read, and `ls` shows it. A dead object takes room and is never read.

**Cause.** Beginning an upload shows that state only for the set of its key. A listing tries 16 keys, or one with up to four endpoints. Sixteen miss a given set in one store
of 65,000 with two sets, and in one of 100 with four. A sweep tries one key of each batch. A key that may only read can't try any, even on one set.

**What is closed.** A listing that [leaves out a set](one-minio-process-hides-an-erasure-set.md), and one that [gives up on the check after 10 s](listing-on-two-disks-shows-deleted-files.md).

| Option | Why not |
|---|---|
| Ask the node which disks it uses | By MinIO's source, its health checks and `storageinfo` gather each peer's word on that peer's own disks |
| Choose one key for each set | Tried outside Mayfly, and not built in. An upload's id holds the store's id, and SipHash under that gave the right one of four sets for 40 of 40 keys. But it rests on two private formats of MinIO's, a key that may only read can't use it, and with several pools an upload's pool is not the key's to choose |
| Look up every listed object | A request for each file of every table, for a fault that ends in an error |
| Check every key of a sweep | Four requests for each dead object |

**Test.** `SeveralSetsTest`, against a scripted node. Both of its checks are expected to fail.
