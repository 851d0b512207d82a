# No command could free a full store

**Found by.** The tester of operations and storage, a model that wrote none of the code.

**How it showed.** Ordinary jobs filled the bundled store's disk. `prune` then failed after 120 s, and `rm` waited.

**Cause.** Every delete first needs a write: a marker, a tombstone, or the copy of a manifest.

**Fix.** The bundled store keeps a file of up to 4 MiB, and gives it up when one of those writes finds the disk nearly
full. It then refuses other writes until it can take that room again, or waiting jobs would use it at once. A margin of
free space would not hold against other programs on the disk, and a file does.

**Still open:** a full MinIO (L117). On a full `tmpfs`, `rm` had not ended after 130 s. A reserve object of 4 MiB was tried, and could not be deleted: with no byte free, the upload that checks a node before each delete gets 503, as it does without a quorum.
A second trial, with another client, showed that MinIO itself takes a plain delete with no byte free, and took an empty object 15 s after one of 512 KiB had gone. So a reserve of 4 MiB that is deleted unchecked was built.
In the marked test, the marker was still refused 15 s after that delete, and it was not kept. Nor could MinIO keep that room from waiting jobs, as the bundled store does. Room must be made on the disks, or by deleting a file with an S3 tool. `FullDiskTest.whatADeleteMustWriteFirstFitsAFullMinio` is expected to fail.

**Test.** `FullDiskTest`, on a `tmpfs` of 4 MiB, and `ReserveTest`, which needs no right to mount one.

**Cost.** 4 MiB for each bucket, and up to twice that goes unused on a full disk.
