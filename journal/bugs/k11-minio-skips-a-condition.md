# MinIO skips `If-None-Match` without a read quorum

**Found by.** A review of MinIO's source by a model.

**How it showed.** Of five nodes, two missed a write and two others were killed. A conditional PUT of that key was then taken.
When one disk failed its last step, MinIO undid it by deleting the object's third copy, which left too few to read.

**Cause.** `putObject` goes on when the old object lacks a read quorum. On four disks, a node that can write reaches at
least two of an object's three copies, so it takes an emptied disk beside a stopped node.

**Fix.** A repeat can do harm only after another try has been acknowledged. A writer that retries has had no such answer, so that
leaves manifests, which any leader may write. With several endpoints, the client first lists such a key. The listing shows the object or
waits, a read of a listed object waits for its quorum, and the same bytes are not written again. I tried a HEAD first, but MinIO answers it with 404.

**0.4.0 left** a request that is already on its way, from a paused leader or as a late copy, while all those faults happen. Only
the store can refuse that one, and it checks no other condition either in that state. A multipart upload would make a late copy harmless, but not a paused
leader's own completion: by MinIO's source it skips the condition and is undone in the same way. So that was not built.

**Since 0.5.0,** such a key is written by an upload whose id is noted first, and [each writer aborts the others'](../freezing-minio.md#the-skipped-condition). That stops a paused leader too.

**Test.** `MinioNodesTest.aRepeatedWriteDoesNotDestroyAnObjectThatLacksAReadQuorum`, and the one after it.

**Cost.** About twenty more requests for each manifest.

## Workers' files (L32)

A model that read this entry saw that a worker's write can also land after its retry was acknowledged. Replaying one under the same faults deleted the third copy of a job's file.

On several nodes, `LastingPut` now stores the segments of a stage that may be published, and the client's heads of tables and views, by an upload. Each has one writer, so it needs no notes.
Other objects keep the plain write, since they can be computed again. `MinioNodesTest.aLateTryDoesNotDestroyAWorkersFileThatLacksAReadQuorum` failed without that.

Each such small file takes three requests in place of one. Beside a [frozen node](k16-frozen-minio-node-stops-every-job.md) it can hang as a large write does. Neither cost was timed.
