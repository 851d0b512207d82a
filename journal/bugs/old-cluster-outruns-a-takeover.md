# A busy old cluster was not stopped by a takeover

**Found by.** The tester of leads, a model that wrote none of the code.

**How it showed.** The old cluster wrote 1,100 markers during a takeover, which failed. It then confirmed two inserts,
and a second takeover silently dropped both.

**Cause.** The marker that should have stopped it was numbered 1,000 above an earlier listing, and a cluster ignores
markers below its own last one. The failed takeover had already written its closing copy, from which every later rebuild
starts.

**Fix.** `accept-loss` [raises a fence](../fencing-a-takeover.md) before it surveys the bucket. It lists the markers
again, and goes higher until the fence is the highest. A takeover that dies later leaves the fence, so nobody commits
below its closing copy.

**Test.** `TakeoverTest.anOldClusterThatWritesMarkersQuicklyIsStoppedToo`.

**Cost.** After a takeover that died, the old cluster needs its own `accept-loss` to go on.
