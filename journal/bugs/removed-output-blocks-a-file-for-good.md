# After `rm`, the output's path could never hold a file

**Found by** a tester of operations and storage, a model.

**How it showed.** Someone published at `data/b.csv`, taking `--output` for a file's name, and removed it. A `put` of a file `b.csv` in `data` was then refused for good.

**Cause.** The tombstone makes `data/b.csv` a folder, and `put` refuses a name that is both.

**Fix.** Tombstones don't count there. The manifests that an interrupted `rm` has left still do, so that it can be finished.

The fear was that on MinIO the file would hide the tombstone, which keeps versions from repeating. But no job can publish at a file's name, and a trial on four
MinIO nodes showed that the tombstone outlasts the file. After a put, two overwrites and the file's deletion, the next result there was version 3.

**Test.** `FileNamesTest.thePathOfARemovedOutputCanHoldAFile` and `aRemovalMustBeFinishedFirst`.
