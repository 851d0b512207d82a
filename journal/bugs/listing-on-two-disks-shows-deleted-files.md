# A listing by a MinIO node with two disks showed deleted files (K19)

**Found by** a test whose premise failed once, and a model that read the commit which steered round it.

**How it showed.** A file was deleted while one of four nodes was stopped. All were stopped, and three were started in turn. Nine of nine queries of that table, in a bucket
other than the cluster's, then failed with "was deleted since the job was planned". In the cluster's own bucket only the store's client showed it, since `ls` waited for the leader.

**Cause.** A node lists what half of its disks have, so with two it lists a single leftover copy. After a start it can go on with two for 15 s, while its health check counts three.
Only beginning an upload shows that. A listing of another bucket began none, and any listing gave up on that check after 10 s, so that a store with two nodes down can be read.

**Fix.** A listing of another bucket begins its upload in the cluster's own, which is on the same disks. A listing that has given up looks up each object. That succeeds if both
disks have it, and otherwise waits for a third, which tells a live file from a deleted one.

A second reader found two faults with two nodes down. A leftover of a pruned manifest kept `get` from the sound newest version, so manifests and the engine's own objects are not
looked up: their readers take the newest, or fail on reading. And each of a listing's several requests waited its own 10 s, so that `get` failed after 120 s where 0.3.0 took 26.
The client now remembers for a minute that it gave up, or until a check passes.

To wait longer before giving up would only have moved the fault to a store that has lost two nodes for good. To refuse such listings would have kept `get` from what can still be read.

**Test.** `MinioNodesTest.aDeletedFileIsNotListedWhileTwoNodesAreDown` and `aDeletedFileIsNotListedInAnotherBucketWhileNodesMeet`. [Two gaps remain](k2-k30-several-erasure-sets.md).

**Cost.** Two more requests for a listing of another bucket. With no write quorum, one for each object, and the listing fails after 90 s if any of them can't be read.
