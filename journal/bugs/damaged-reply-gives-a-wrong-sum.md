# A reply that was damaged in transit gave a wrong sum

**Found by.** The tester of storage, a model that wrote none of the code.

**How it showed.** A proxy flipped one bit of a CSV file on its way to a worker, and the job succeeded with 100800000
for 100000000. The same fault in a result failed `get` at once.

**Cause.** Only writes carried a checksum. Nothing checked a read of a user's file, and a mismatch in a published file
was never read again.

**Fix.** `put` stores the checksums of a file's blocks as its metadata, and `CheckedReads` checks each block before it
delivers a byte of it. It must be before, since a task may save a checkpoint in the middle of a range. A block that
fails is read again, as are published files in `get`, `sql` and jobs.

| Option | |
|---|---|
| Ask for the store's own checksum | S3 and MinIO give it only for a whole object, and it can be compared only after the last byte |
| Pin checksums in the plan, as for published files | A request for each file at planning, and 160 MB of plan for 40 TB |
| **Metadata** | Chosen. It comes with every ranged reply, and is replaced with the bytes. It may have 2 KiB, so there are at most 256 blocks |

That left files of other tools and of 0.3.0, files over 4 GiB, and the ends of a range in a file over 256 MiB, where widening
each read of a Parquet column to blocks of 10 MB would undo the pruning of columns. It also left manifests, and sizes in listings.
Unless TLS guards them:

| Store | Guard | Rejected |
|---|---|---|
| The bundled store | `Frames`: each 64 KiB of a reply is followed by its CRC32C, and XML has one in a header | Checksums in a header need the whole range to be read before its first byte |
| Any other | `TwinRead` fetches those bytes twice, and delivers what both replies have. Pages of MinIO's listings come twice too, and an object that they differ on is looked up. A whole small object is compared with its ETag | The store's checksum covers no range. MinIO's gzip has a CRC, but not for ranges or short replies |

Frames of a fixed 64 KiB failed the test in which every reply is cut halfway, since a short reply then never delivered anything.
So a reply has at least eight. Two replies that are damaged in the very same way pass a `TwinRead`, as they would by no accident.

**Test.** `DamageOnTheWayTest`, on both stores, and `CheckedInputTest.aBlockThatIsDamagedOnTheWayIsReadAgain`.

**Cost.** A read takes up to two more blocks and one more copy, and a process's first partial read of a file is sent
twice. Each reply has up to 1.4 KB more of headers. `put` reads a file of over 16 MiB twice. The bundled store copies what it sends
to Mayfly, where it used `sendfile`. On MinIO without TLS, input without checksums takes twice the traffic and requests, so a scan that is bound by
its links takes twice as long. I did not measure these.
