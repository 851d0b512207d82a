# A volume under `/tmp` looked empty to workers

**Found by** a tester of the core, a model.

**How it showed.** A job counted the files on such a volume, and published 0 for 1. The [private `/tmp`](k40-fixed-path-files-reach-the-next-job.md) had brought this in, and 0.3.0 was right.

**Cause.** An overlay leaves out the mounts below its lower folder.

**Fix.** Each sandbox binds them back, as it does the host's own folder. The table of mounts is read at each start, so a later mount is seen too.

**Test.** `PrivateTmpTest`, which is skipped without the right to mount.
