# A removed version could still be read by its manifest's key

**Found by** a tester of the clients, a model, as a lead. A script then showed it.

**How it showed.** `rm` was killed after its tombstone and before its deletes. `get` of the path found nothing, but `get` and a query
of the manifest's key both gave the removed rows.

**Cause.** A key was read directly, with no look at the tombstones beside it.

**Fix.** `Manifests.readUnlessRemoved` lists the path's manifests too, for `get`, Python and queries alike.

**Test.** `FilesTest.aVersionThatAnInterruptedRemovalLeftIsNotRead`.

**Cost.** One more listing for a version that is named by its key.
