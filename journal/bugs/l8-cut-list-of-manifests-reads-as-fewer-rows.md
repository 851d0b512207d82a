# Another engine's cut list of manifests read as a shorter table

**Found by** a tester of the recorded bugs, a model.

**How it showed.** A list of manifests lost its last Avro block, and the query gave one row of two. Its snapshot stated
no totals.

**Cause.** A list that is cut between two blocks is a sound list. Only the totals can show the cut, and without them, or
without counts in the list, nothing was checked.

**Fix.** Manifests with no counts are counted. For a snapshot with no totals, `OtherManifests` looks for the manifest that a cut would have left behind.
[Lists without totals](../lists-without-totals.md) has the design. The first fix refused every such snapshot, and so also sound tables that 0.5.0 had read.

**Test.** `OutsideTablesTest.everySnapshotIsReadWithoutATotal` and `aListMayNotBeCutBetweenItsBlocks`, and `OddOutsideTablesTest.aCutListShowsWithoutTotals`.

**Cost.** Planning a scan of such a snapshot lists its metadata folder, and reads each Avro file there. Spark and PyIceberg state totals, so their tables pay nothing.
