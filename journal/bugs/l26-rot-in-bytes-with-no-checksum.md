# Damage on the bundled store's disk went unnoticed in some files (L26)

**Found by.** A model that read the manual, which admitted the limit.

**How it showed.** One byte of a file that another tool had stored was changed on the disk, and a read returned it with no error. Files of over 4 GiB, and the ends of ranges in those of over 256 MiB, had no checksum either.

**Cause.** Only `put` stored checksums, in 2 KiB of metadata. S3, MinIO and Ceph check their own disks, but the bundled store did not.

**Fix.** The bundled store keeps up to 8,192 CRC32Cs after each object's description, and checks a block before it sends any of it. It checks the first MiB before it answers. Damage further on
cuts the reply, and the request for the rest gets the error. The engine's own objects are exempt, since their readers check every byte.
0.5.0 passes over the added bytes, and started on such a folder, so they need no level.

A sidecar of checksums from `put` was the other option. It would not cover other tools' files, and would need a second object to change with the first.

**What stays.** Files that the store took under 0.5.0 or earlier have no such checksums. Another tool that reads without TLS has only the first MiB of each reply checked.

**Test.** `DamageTest.rotInAnotherToolsFileIsAnError`, which failed at all five places without the fix. No file of over 4 GiB was tried.

**Cost.** The store reads an input file's bytes twice from the page cache, and once more when it stores them. That was not timed.
