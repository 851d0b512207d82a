# A late forced delete removed a put's own new files, or a published output

**Found by.** A tester of the latest fixes, a model that wrote none of the code. No release had the bug.

**How it showed.** On four MinIO nodes, `put --replace` turned the file `t/day1` into a folder. One try of its delete lost the reply, and a later one arrived
late. Every command exited 0, and the table counted 3 rows and then 1. An output that was published at a deleted file's name vanished in the same way.

**Cause.** The first fix for [a delete that is cut off](cut-off-delete-comes-back-on-minio.md) sent MinIO's forced delete, which removes the whole folder of its name.
Only later puts were kept from that folder meanwhile, and not the same put, nor jobs.

**Fix.** No forced delete is sent any more. Keeping every writer from the folder would have needed a new record in the log, and would have refused sound requests for 35 minutes.

**Test.** `MinioNodesTest.noLateTryOfADeleteTakesAFolderOfItsName`.
