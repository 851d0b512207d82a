# `expire_snapshots` hung on a full store

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** The bundled store's free space fell below its margin. The expiry that would have freed 24 MB never
ended.

**Cause.** An expiry writes its head and its lists in its job's folder, where the store took them for data.

**Fix.** A table's metadata and lists of released files may use the margin, as markers and manifests do.

An insert that waited for room also pinned its table's old files. It reads nothing of the table but the head that its
commit stage is granted, so from level 6 it pins nothing there until then.
`ReleasesTest.anInsertThatWaitsHoldsUpNoDeletionOfRows` failed without that. A statement that reads its table must
still pin it.

**Test.** `ReserveTest`.

**Cost.** Changes of definitions can use up the margin.
