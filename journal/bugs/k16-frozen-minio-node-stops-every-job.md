# One frozen MinIO node slowed every job (partly open)

**Found by.** The tester of storage, a model that wrote none of the code. The manual already admitted it.

**How it showed.** After a SIGSTOP to one of four nodes, `SELECT 2` took 67 to 96 s. `nodes` and `doctor` called that
node up.

**Cause.** A node has two links to each peer. The one for small requests gives up after 15 to 30 s without a ping. The other
stays up, since a frozen process's kernel goes on accepting bytes, and either keeps the disk online. So each read waits 30 s for
that disk, and a write too large to go inline never ends. The commands looked only at process ids.

**Fix.** `nodes` and `doctor` probe every endpoint. So does the leader's `NodeWatch`, once a second, and each unfinished job's status names
a silent one. It then sends each other node a part of 4 MiB for each node, and discards it. That overfills the connection to the frozen peer,
`MINIO_CONN_USER_TIMEOUT` ends it, and MinIO leaves the disk out until it answers a health check.

| At one of four nodes, from 21 s after the freeze | 1 byte | 3 MB | A read |
|---|---|---|---|
| As it was | 0.1 s | Over 40 s | 30 s |
| `MINIO_DRIVE_MAX_TIMEOUT=5s` | 0.1 s | Over 40 s | 5 s |
| **After one part of 16 MiB,** which took 2.8 s | 0.1 s | 0.1 s | Under 0.1 s |

Killing the node would work too, but only for those that `up` starts, and nothing supervises them.

**Still open:** a large write that begins before that part has gone through. MinIO never ends it, and keeps its key locked, so it fails after
about 2 minutes and its task runs again. The part can't be sent sooner, since it waits for the same ping. In a store of
many erasure sets, each round reaches the right set only by chance.
To write it again under another key was tried on four nodes with no watch (L113). All eight such writes of 3 MiB, at another node and up to 76 s after the freeze, hung too.
So a new key helps only once the watch has had its effect, and a worker would have to hold every byte of an open object to use one.

**Test.** `MinioNodesTest.writesGoOnBesideAFrozenNode`, of which the part about the early write is expected to fail, and
`CommandLineIT.aFrozenStorageNodeIsNamed`. The first replaces `MinioNodeLossTest.aNodeIsPaused`, which containers had skipped. That one had no watch,
and began a large write at once.

**Cost.** `nodes` takes 1.5 s while a node is silent. The leader then holds up to 64 MiB, and sends it to up to 16 nodes at growing intervals of 5 s to 5 minutes.
