# A healing MinIO node passed a listing that was just refused

**Found by.** The tester of schedulers, workers and storage, a model that wrote none of the code, in
[the fix for five nodes](five-minio-nodes-hide-files-from-a-query.md).

**How it showed.** Of four nodes, one missed a put, a second got a new disk, and a third died while that healed. Listings
counted, and a query was refused with the advice to accept a loss. It should have waited. No wrong count was seen. Later a
job failed on a file that was "deleted since the job was planned", and nobody found out whether MinIO had dropped it.

**Cause.** `MinioQuorum.judgeListing` kept a count of the disks before it threw that count's doubt, and looked for doubt
only in a new count. It counted again if the health check named healing drives. I assumed that every node does so, but the
healing node itself does not. A retry that reached it accepted the doubted count for 10 s.

**Fix.** A doubted count never stands, and a kept one is judged with its healing disks. That alone would have stopped five, seven or
nine disks that are all up while one heals. But an object on under half of its set can't be rebuilt, so no wait would show it.
`MinioDisks.listsAll` now asks only that every object which can still be rebuilt is listed.

**Test.** `HealingNodeTest`, on a scripted node, and `MinioDisksTest`.

**Cost.** Listings wait while one of four nodes is down and another heals.
