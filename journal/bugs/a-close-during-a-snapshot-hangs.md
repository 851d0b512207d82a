# A member that closed its log while it loaded a snapshot hung

**Found by** `./mayfly chaos five --seed 5005`, on a busy machine. The scenario had passed before, since the two must meet within milliseconds.

**How.** Three members were growing to five. One had just been sent a snapshot when it closed its log, to open it again as one of five. The close never ended.
The other four waited for its answer, so the cluster had no leader. The run was ended after five minutes of that.

**Cause.** A log that is closing delivers nothing, so loading the snapshot threw. Ratis's updater thread then spins for ever, short of the index at which it was told to stop, and the close waits for that thread.
Applying an entry already made an exception for a log that has stopped, and loading a snapshot did not. Any close could meet this, and so could the one that drops an overruled tail.

**Fix.** A log that has stopped skips the load. The snapshot is on the disk by then, and the next start loads it. No snapshot can be taken of the older state, because that is a delivery too.

**Test.** `PeerRequestsTest.aLogClosesWhileASnapshotWaitsToBeLoaded`, which hangs without the fix.
