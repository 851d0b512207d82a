# `down` and `stop` waited ten minutes behind a suspended `up`

**Found by** a model that read the [locks on nodes](two-starts-leave-a-node-that-down-misses.md).

**How it showed.** After Ctrl-Z on `up`, they printed nothing until their wait for its lock ran out. A second `up` waited without limit.

**Cause.** A suspended process keeps its locks, and nothing told it from a slow one.

**Fix.** A lock's file holds its owner's pid. A command that finds that process suspended fails at once, and names it.

Only a folder's first `up` [holds them up while it waits](waiting-start-blocks-up-and-down.md). Stopping the nodes even then was rejected. A first `up` that is resumed afterwards would find its start failed and delete the new cluster's data, which jobs may have used meanwhile.

**Test.** `CommandLockTest`.
