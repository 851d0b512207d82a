# A move to another cluster lost the commits that the old one confirmed meanwhile

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** Clients inserted through the old cluster while `accept-loss` ran on the new one. Of 143 confirmed
inserts, the table then lacked the last 10.

**Cause.** The copies of the commits were listed first, and the marker that stops the old cluster was written last.

**Fix.** `accept-loss` [raises a fence](../fencing-a-takeover.md) before it surveys the bucket.

**Test.** `TakeoverTest.whatTheOldClusterConfirmsAtAnyStepIsKept`.

**Cost.** The old cluster stands still for the whole of the takeover.
