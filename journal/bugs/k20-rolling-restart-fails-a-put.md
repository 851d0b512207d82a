# A rolling restart of MinIO failed a large `put`

**Found by.** Two failed puts in runs of the chaos scenarios, which a model later tried to repeat.

**How it showed.** A put of 300 MB began with node 1 down. That came back, and node 2 was killed. The put failed after 108 s, with three healthy nodes.

**Cause.** The upload was on three disks, and MinIO heals no unfinished upload. With one of those away, it answers each part with 503. Only a completion
counted as lost, and only if its last try had reached a live node.

**Fix.** A part or a completion that the store has put off, and that never succeeds, is lost. `put` then sends the file again, up to three times in all.

The other failure was a file that MinIO listed and would not delete. It did not repeat in 88 puts under quick restarts, nor with a file left on one or two disks by hand.
Those runs found [a delete that comes back](cut-off-delete-comes-back-on-minio.md) instead.

**Test.** `MinioNodesTest.anUploadThatARollingRestartLeavesOnTooFewDisksIsLost`, and `UnseenUploadsTest.anUploadThatIsLostBeforeItsLastPartIsSentAgain`.

**Cost.** Such a put still waits about 2 minutes before it starts the file again. One whose store stays down can take twice as long to fail.
