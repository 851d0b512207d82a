# A member that was sent two snapshots in a row skipped the entries between them

**Found by** a tester of the fixes for schedulers and workers, a model.

**How it showed.** A member started on an empty folder, and its disk was slow. It caught up with no warning, but its state lacked
four jobs. When it led, it called the log stale, and `accept-loss` then lost a job.

**Cause.** A request to install was refused while the last snapshot was being loaded. But the member counts as loading only after
that snapshot has been synced, so a second request passed the check and waited inside Ratis. Ratis then read its applied index
from the second snapshot, with the first one's state.

**Fix.** The check and the install are one step. The member also stops if an entry does not follow the last one in its state,
whatever the reason, and a restart loads the newer snapshot.

**Test.** `LogMachineTest.aMemberStopsRatherThanSkipEntries` covers the second guard. `PeerRequestsTest` covers the first. It holds
Ratis's own lock in place of a slow `fsync`, and fails without the fix.
