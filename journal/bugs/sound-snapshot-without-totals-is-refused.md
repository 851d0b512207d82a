# A sound snapshot without totals was refused as cut off

**Found by** reading [the check of such lists](../lists-without-totals.md). No release had it.

**How it showed.** Another engine's snapshot stated no totals, and its parent had expired. It was refused if a failed commit had left a manifest, or if an older snapshot was kept, as by a tag, and had a file that was deleted since.

**Cause.** Without the parent's list, any older manifest could be one that a cut had taken.

**Fix.** An expiry may leave the parent's list in the folder, where its header names its snapshot. That list now stands for the parent. And if every sequence number has a known commit, no other writer ever committed.

**Test.** `OddOutsideTablesTest.norIsItOnceTheParentHasExpired` and `norIsAnOlderSnapshotThatIsKept`. Both failed before the fix, and both show that a real cut is still refused.

**Still open.** If the expiry also deleted the lists that recorded a deletion, the kept snapshot's manifest looks just as one that a cut took would. `evenIfTheParentsListHasGone` is marked as expected to fail.
