# An expiry during a move left a table unreadable

**Found by.** The tester of leads, a model that wrote none of the code.

**How it showed.** The old cluster expired snapshots after the new one's survey. `accept-loss` succeeded, and every
query of the table then failed for a missing metadata file.

**Cause.** The old cluster went on committing and deleting until the last step, so the rebuilt catalog named files that
had gone.

**Fix.** `accept-loss` [raises a fence](../fencing-a-takeover.md) before it surveys the bucket. A deletion that is still
under way belongs to a commit that the survey sees.

**Test.** `TakeoverTest.whatTheOldClusterConfirmsAtAnyStepIsKept`.

**Cost.** None beyond the fence.
