# A half-made copy of the bucket is trusted if its last marker was copied within a second

**Found by.** The simulator, in one of 25,000 seeds: 62002866 at commit be693c07 (`LOSS_IS_NOTICED`). It was not tried on real processes.

**How it showed.** The cluster confirmed a marker, and the bucket was copied less than a second later, with all markers and four fifths of the other objects. A leader vouched for the copy.

**Cause.** A copy is known by [its marker's new time](../accepting-a-loss.md#copies). Some of a store's answers give a time only to the second, so `MarkerListing` takes times less than a second apart for the same.
It takes a tool that copies the marker at once, such as a running mirror, and a cluster that writes no further marker before it is moved to the unfinished copy.

**Still open.** With a tolerance of 1 ms the seed passes, which confirms the cause. That is no fix: a store that gives whole seconds gives both markers the same time, and one that mixes precisions would
stop a sound cluster. Comparing exactly only when both times have a fraction would narrow the gap on some stores. That was not tried, for lack of time to test it on each. The simulator's check is unchanged, so a rare seed still fails this way.

**Test.** `ChangedDiskTest.aCopyThatIsMadeWithinASecondOfTheLastMarkerIsRefused`, marked as expected to fail.
