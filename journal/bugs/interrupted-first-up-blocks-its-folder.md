# An interrupted first `up` left a folder that asked for a backup

**Found by** a tester of the operator's tools, a model.

**How it showed.** A folder's first `up` got SIGTERM while its nodes started. In about one try of three, every later `up` said that `secrets.properties` was missing.

**Cause.** The exit stopped the nodes, so the start failed and began to delete the new cluster. The process ended in the middle of that.

**Fix.** Nothing is deleted during an exit. The cluster stays whole, as after a crash, and the next `up` goes on with it. To delete the secrets last would have let `up`
go on with half-deleted logs and storage. A signal can still cut short the deletion after another failure, so the refusal now also says what to do then.

**Test.** `RacingStartsTest.aFirstUpThatIsInterruptedLeavesAWholeCluster`.

**Cost.** An interrupted first `up` always fixes the folder's ports and its numbers of nodes, as it mostly did before.
