# A MinIO node that was killed as it started kept itself from starting for two minutes

**Found by** a run of all tests on a busy machine.

**How it showed.** `MinioNodeLossTest` killed a node seconds after a new store had begun to serve, and started it again. It answered 503 `XMinioServerNotInitialized` for all of the 90 s that the client waits.

**Cause.** The store serves as soon as one node has started. A slower one still writes `pool.bin`, or the bucket's metadata, under a lock that its peers hold for it. They drop a
dead node's lock at the second of their checks, which come once a minute, and a node can't start without reading those files.

| Trial on four processes | Result |
|---|---|
| The first node is killed as it writes `pool.bin` | The same 503, for 118 and 121 s, in two of three rounds |
| The test's own steps, 207 times on three cores | Twice the node hung, and its stacks showed it waiting for the lock on the bucket's metadata |
| A node writes `pool.bin` after the bucket has been made | Three of 50 first starts |

The failed run kept no log of MinIO's, so its cause is inferred from these. The first guess was a race in formatting the disks, but all 207 first starts succeeded.

**Fix.** The tests wait until every node passes its health check before they make the bucket. No limit changed. `up` kills no node, so a new cluster meets this only if one dies in those seconds, and
the manual says so. Only MinIO could shorten the wait safely: its `force-unlock` can't tell a dead node's lock from one that has just been taken again.

**Still open** for users (L114). To have `up` wait for every node's health would not
help a node that crashes, and would hold up a cluster with a failed disk.

A kill as soon as any disk had that file showed it in five of five first starts. `force-unlock` was then tried at each peer, and got 503, since no node had finished starting. A restart of all nodes cleared it in about 5 s or less each time.
No command of Mayfly's can do that on several machines, so it is the operator's remedy. `OpenMinioBugsTest.aNodeThatIsKilledInItsFirstStartCanStartAgain` is expected to fail.
