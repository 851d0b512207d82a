# `doctor` passed a MinIO disk that was full, healing or dead

**Found by** a tester, a model.

**How it showed.** A disk had stopped healing for lack of room, and `doctor` exited 0. With another node then stopped, a `put` did not end.
From a folder that `up` had not made, a dead node passed too.

**Cause.** It wrote one small object, which three disks of four can take.

**Fix.** It asks MinIO for its disks, and fails with the name of each that is away, healing, out of inodes or full. Full is under 256 MiB free, or an eighth of a small disk.

**Test.** `MinioDisksTest.aDiskInTroubleIsNamed` and `MinioNodesTest.aDiskThatIsAwayIsNamed`.

**Cost.** `doctor` exits 1 while a disk heals. Without `admin:StorageInfo` it finds only dead nodes, and says that the rest was not checked.
