# One MinIO node on an old disk gave wrong counts

**Found by.** The tester of operations, a model that wrote none of the code.

**How it showed.** A `put --replace` reached only three of four disks. One of those was then put back from a backup. With all nodes up, a
table of 70 files counted 48 or 85, and the deleted files spread to the other disks.

**Cause.** The old disk and the one that missed the change are a read quorum. MinIO rebuilds an empty disk, but has no way to know an old one.

**Fix.** `up`, `start`, `stop` and `down` count each disk's starts and stops on all disks, with the time at which that disk's own count was written. `MinioFolders` takes a
disk for old if it knows of fewer starts than the others do, or if it is a copy and they are not. One such disk among sound ones is moved aside and starts
empty. Otherwise the start is refused, since emptying it could lose the last copies.

The cluster's markers were the other option. A disk that lacks the newest one may just have been down, so they can't tell the two apart.

A file system's snapshot from the run in which the node then crashed was byte for byte a current disk. Now `MinioRuns` keeps a mark on each
disk for exactly as long as MinIO runs, so [only the snapshot has it](../freezing-minio.md#an-old-disk). Mayfly can't see the disks of nodes that it does not start,
so for those this is one of the things that the promises rest on.

**Test.** `MinioFoldersTest`.

**Cost.** A folder that is moved to another drive by itself is rebuilt, and the copy takes room until it is deleted.

## On several machines (L53)

The manual had operators start MinIO themselves there. It now has them run `mayfly minio`, which sets the same mark, counts the starts in the machine's cluster folder, and becomes MinIO.
It refuses an old disk and does not empty it, since it can't see whether the peers are sound. Keeping the count in the bucket was the other option, but no peer answers when all start together.

On four processes, a killed node started again, its backup was refused, and an empty folder started. `MinioFoldersTest.aDiskWithNoPeerOnItsMachineStartsOnlyIfItIsCurrentOrEmpty` failed without the check.

A whole machine that goes back to a time when MinIO was stopped takes its count along, and is not noticed. After a machine's crash, its node needs an operator.

## After a power cut (L95)

Accepting marks that all name one run was suggested, and not built. A snapshot from the run that the power cut ended has that very mark, so this wrong count would be back.

A start would be safe if all disks held the same objects. That was tried on four nodes that were killed together while eight clients wrote. In three of the five cuts that met any writes, two objects were not on all disks.
Such disks look exactly like a snapshot from a moment earlier, so a busy store would still need its operator, after a walk of every object. `MinioFoldersTest.afterAPowerCutMinioStartsWithNoOperator` is expected to fail.
