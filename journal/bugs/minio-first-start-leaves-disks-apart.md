# Two nodes of a new MinIO store could not start alone

**Found by** a run of all tests on a busy machine. `MinioNodesTest.aDeletedFileIsNotListedInAnotherBucketWhileNodesMeet` stops four nodes and starts two, which answered
503 `XMinioServerNotInitialized` for 90 s. The test never reached its listing. That run kept no log of MinIO's, so its cause is inferred from the trials below.

**Cause.** At a first start, several nodes write `pool.bin`, each as soon as it reaches three disks. One disk can be left with none, or with an earlier version. Two nodes that
can't agree on that file try to write it, which takes three. The first guess was `config.json`, which is missing from a disk far more often but does no harm.

These trials ran ten stores at once on eight busy cores.

| Trial | Result |
|---|---|
| The test's own set-up | In 10 of 94 stores, the two nodes did not start. In one more, a node exited at its first start with `pool.bin has incomplete body` |
| The file is deleted, and one node is restarted until it has written all four disks | That took about six restarts, and 2 of 70 stores then did not become healthy in 90 s, probably for [a dead node's lock](minio-node-killed-as-it-starts.md) |
| The file's version on the first two disks is compared beforehand | The two nodes started in all 143 stores where it was the same, and in none of the 13 others |

**Fix.** Before it stores anything, the test makes a new store until those two disks agree. The tests' first start also starts a node again if it has exited over that file.
No limit, fault or assertion changed. A real store meets the first fault only while half its nodes are down, when it takes no writes anyway.

`up` now mends the second itself: if a node has exited with those words, it starts its nodes again, up to three times in all.
`ReplicatedStorageTest.upStartsAgainIfANodeLosesTheRaceOfAFirstStart` puts a `minio` on the path that fails so once, and it failed without the change. The real race was not met again,
since it takes about a hundred starts, and `up` runs one MinIO process in a container. The first form of the fix chose the nodes again, and so registered its shutdown hook twice.

## Still open (L96)

With the file taken from one disk, MinIO was asked to heal it. It refuses that request for `.minio.sys`, and a heal of the whole store had not brought the file back after 6 s. Two nodes then did not start alone.
One restart of all four did bring it back, so the fault need not outlast the first. `up` does not make that restart, since a node that is stopped in its first seconds [can leave a lock](minio-node-killed-as-it-starts.md).
`OpenMinioBugsTest.twoNodesStartAloneThoughTheFirstStartLeftOneWithoutItsListOfPools` is expected to fail.
