# No command could free a full store

**Found by.** The tester of operations and storage, a model that wrote none of the code.

**How it showed.** Ordinary jobs filled the bundled store's disk. `prune` then failed after 120 s, and `rm` waited.

**Cause.** Every delete first needs a write: a marker, a tombstone, or the copy of a manifest.

**Fix.** The bundled store keeps a file of up to 4 MiB, and gives it up when one of those writes finds the disk nearly
full. It then refuses other writes until it can take that room again, or waiting jobs would use it at once. A margin of
free space would not hold against other programs on the disk, and a file does.

**Still open:** a full MinIO, which I did not try. Space must then be freed with an S3 tool.

**Test.** `FullDiskTest`, on a `tmpfs` of 4 MiB, and `ReserveTest`, which needs no right to mount one.

**Cost.** 4 MiB for each bucket, and up to twice that goes unused on a full disk.
