# On Ceph, an abort destroyed a manifest that was acknowledged (L18)

**Found by.** A model that tried Ceph 16.2.15 saw that an abort which meets a completion frees the object's bytes at the next garbage collection. It saw Mayfly lose nothing.

**How it showed.** With the default kind of store and two endpoints, two writers stored each of 100 manifests on three OSDs. The run was stopped after 280 s, since Ceph answers the completion of
an aborted upload with 500, which is retried. By then 72 could be read. After `gc process --include-all`, nine of those were gone.

**Cause.** `ExclusivePut`, a safeguard for MinIO, aborts the other writer's upload and then accepts its object. Also, a job's last sweep aborts every upload in its folder, even at a published key.

**Fix.** A store that has no health check of MinIO's gets a plain conditional write. The same run then took 13 s with its reads and the collection, and lost none of 100.
A sweep spares an upload that has parts if its key has an object. That case needs a crash of the gateway, and was tried only on the bundled store.

**What stays.** A `put` aborts its predecessor's uploads, and a writer its own after a failure. Those are [fences](../matching-s3-and-ceph.md#ceph). By reading, neither object has been acknowledged.

**Test.** `OtherStoresTest.writersOfOneManifestAbortNoUploadOfItUnlessTheStoreIsMinio` and the one after it. Both failed without the fix.

**Cost.** One listing before a process's first manifest, and two requests for each leftover upload. The parts of a spared upload stay until the store expires them.
