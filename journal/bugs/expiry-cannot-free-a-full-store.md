# `expire_snapshots` hung on a full store

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** The bundled store's free space fell below its margin. The expiry that would have freed 24 MB never
ended.

**Cause.** An expiry writes its head and its lists in its job's folder, where the store took them for data.

**Fix.** A table's metadata and lists of released files may use the margin, as markers and manifests do.

**Still open.** An insert that waits for room still pins its table's old files, so cancel it first.
`ReleasesTest.anInsertThatWaitsHoldsUpNoDeletionOfRows` is marked as expected to fail.

**Test.** `ReserveTest`.

**Cost.** Changes of definitions can use up the margin.
