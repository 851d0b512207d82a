# A glob saw a put's files without its commit markers

**Found by** a tester of the clients, a model.

**How it showed.** A put overwrote a folder as Databricks does, with new files and a `_committed_` marker, while a query of `t/*.csv`
was being planned. The table summed to 1 before and to 20 after, and the query gave 321: the old file, the new one and that of
a failed task. A query of `t/` was right.

**Cause.** A plan looks again at the keys that a put changed, but only at those that its locations match. The glob matched
the new files and not the markers, so it judged new files by old markers.

**Fix.** `Location.mayCover` also takes the keys that decide which matches count: the markers beside them, and the log of a
managed table above them. A Delta Lake table that was put during the planning had passed for plain files in the same way.

The markers beside a glob's files are now listed only if one of those files needs them. A key that was limited to `t/d=1` was asked to list `t/_`.

**Test.** `BucketStateTest.aPutsFilesAreJudgedByItsOwnMarkers`, `aMarkerThatAnEarlierPutStoredCountsToo` and `aLogThatComesWithAPutsFilesIsSeen`;
`CommitMarkersTest.nothingAboveAFolderIsListedForItsMarkers`.

**Cost.** A killed put of such markers refuses the globs that they judge, as it does the folder.
