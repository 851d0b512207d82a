# A MinIO disk that was over half full never healed once it was set aside

**Found by.** A tester of the latest fixes, a model that wrote none of the code. No release had the bug.

**How it showed.** A node's folder was copied to a drive that it filled to 60%. `start` said that MinIO would rebuild it, and the healing stopped at 59 of 90 files. With
another node then stopped, a `put` did not end.

**Cause.** [The old contents stay on the disk](mounted-disk-cannot-be-set-aside.md), and nothing asked whether a second copy would fit.

**Fix.** The start is refused in that case, before anything is moved, and says to empty the folder. Moving it beside the folder frees nothing, since a rename stays on its
file system. Deleting it unasked would destroy what the operator may need if the other folders prove to be the wrong ones.

At first the second copy only had to fit, and a disk that was 49% full healed to 6 MiB free. Now it must also leave what [`doctor` asks for](doctor-passes-a-full-or-healing-disk.md).

**Test.** `MinioFoldersTest.anOldDiskThatHasNoRoomToHealIsLeftAsItIs` and `anOldDiskThatHealingWouldAllButFillIsLeftAsItIs`.

**Cost.** `up` starts nothing until that folder is emptied, where 0.3.0 believed the copy.
