# A worker that paused to save was given up

**Found by** a model, in the main job's first run on workers of 1 GB.

**How it showed.** With no fault, an attempt ended as stuck, because "its stage was waiting for it". The answer was right, but unsaved work could be lost.

**Cause.** The leader gives up a stalled attempt sooner the less it has unsaved. It counted its own request for a checkpoint as a save, so an attempt that paused
for two seconds to pack 40 s of groups seemed to have nothing to lose. Once the checkpoint was in the log, the pause still counted until the next heartbeat.

**Fix.** Only a checkpoint counts as a save, and one that advances its task excuses the pause before it.

**Test.** `MergeTest.aPauseForASaveThatWasAskedForIsNoReasonToGiveUp`.
