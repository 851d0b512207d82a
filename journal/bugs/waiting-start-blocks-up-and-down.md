# A `start` that waited for another node kept `up` from starting that node

**Found by** a tester of the operator's tools, a model. The [locks on nodes](two-starts-leave-a-node-that-down-misses.md) had brought this in.

**How it showed.** With the platform down, `start host-1` waited for it, and `up` then printed nothing for 130 s, until that `start` had failed. A `stop` waited likewise behind an `up`.

**Cause.** A command held a node's lock until the node was ready, and `up` and `down` need every node's lock.

**Fix.** A start holds the lock only until it has written the pid file. If it then fails, it takes the lock again, and stops only the processes that are still its own.
`stop` and `down` still wait for a folder's first `up`, because its failure deletes the new cluster.

**Test.** `RacingStartsTest.aStartThatWaitsForAnotherNodeLetsUpStartThatNode`.
