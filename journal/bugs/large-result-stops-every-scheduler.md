# One query that outgrew the disk stopped every scheduler

**Found by.** Two testers, models that wrote none of the code.

**How it showed.** On the cluster that `up` makes, the store and the logs share a disk. A result that did not fit filled it, and two or all three schedulers
exited with "the disk is full". So the job could not be cancelled, and a member that was started again stopped when a worker retried its part.

**Cause.** The bundled store wrote until the disk refused, and looked for room only after it had a whole body. A member stops on one reading of under 1 MiB.

**Fix.** The store refuses data while less than 256 MiB are free, or an eighth of a small disk. It looks after every 512 KiB of a body, and of the copy that joins parts. The
job then waits, and can be cancelled. The margin needs no option, since a disk that is not shared loses little by it. One above the log's reserve of 512 MiB would have kept new
jobs from being refused meanwhile, but they could store nothing anyway.

**Test.** `FullDiskTest.noWriteFillsTheDiskEvenForAMoment`.

**Cost.** That much of the disk goes unused, and each write asks the file system for its free space. A MinIO on the logs' disk keeps only its own margin, and was not tried.
