# A healthy commit task was evicted

**Found by** the simulator, at da20246e with seed 1000000315.

**How it showed.** `HEALTHY_LEASES_LAST` broke, since `Recalls.outstays` ended a commit task's lease after 1.2 s with no fault.

**Cause.** A simulated commit stage takes steps of up to 1.5 s, so one heartbeat saw no progress and the task counted as blocked in a long call.
A small job was waiting, and then only half of the slots are spared. Every writer of the table waits for such a task, so to evict it costs far more than its price says.

**Fix.** A commit stage is never evicted.

**Test.** `HeadStartTest.aCommitStageIsNotEvictedForASmallJob`, which failed without the fix.

**Cost.** A small job waits if every slot runs a commit stage.
