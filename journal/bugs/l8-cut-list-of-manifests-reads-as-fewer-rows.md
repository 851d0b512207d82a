# Another engine's cut list of manifests read as a shorter table

**Found by** a tester of the recorded bugs, a model.

**How it showed.** A list of manifests lost its last Avro block, and the query gave one row of two. Its snapshot stated
no totals.

**Cause.** A list that is cut between two blocks is a sound list. Only the totals can show the cut, and without them, or
without counts in the list, nothing was checked.

**Fix.** Manifests with no counts are counted. A snapshot with no totals is refused, unless its table has
`missing_totals 'trust'`. Nothing else can tell the two cases apart: the parent snapshot may have expired, and writers
choose the sizes of blocks freely.

**Test.** `OutsideTablesTest.aSnapshotWithoutATotalIsReadOnlyOnTrust`.

**Cost.** A sound table whose writer states no totals needs the option. Spark and PyIceberg state them.
