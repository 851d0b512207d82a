# A cancelled job kept the store full for eleven minutes

**Found by** a tester of the core, a model.

**How it showed.** A result outgrew the disk, and its job was cancelled. `ls` showed nothing to remove, but puts and jobs still failed for want of room.

**Cause.** The parts of unfinished uploads were aborted only in a job's last sweep, after its last possible zombie.

**Fix.** Every sweep aborts the uploads of ended attempts, by the same test that finds their dead objects. That costs one more listing for each sweep.
The parts of a killed `put` are [the store's to free](killed-put-keeps-its-parts.md).

**Test.** `UnfinishedUploadsTest`.
