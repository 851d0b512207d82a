# A late deletion of a table's files damaged a restored backup

**Found by.** The tester of recorded bugs, a model that wrote none of the code.

**How it showed.** A proxy held the deletion of a dropped table's head while a backup was restored. The backup lost that
head.

**Cause.** The witness and the delete were two requests.

**Fix.** The request names its witness in the header `x-mayfly-beside`, and the bundled store refuses it unless it holds
that object. Here the witness is the copy of the commit that released the files.

**Still open.** S3 and MinIO have no condition on another object. There the witness is still asked for just before and
after. Both copies hold the same bytes, so no condition on the object can tell them apart either. One could first replace the
object by an empty one, with an upload that only the right disk can complete, and then delete it on condition of that ETag.
But in a trial MinIO ignored the condition, on a single delete and in a batch. `StrayRequestsTest.aDeleteThatStraysRemovesNothing`
is marked as expected to fail.

**Test.** `LateDeleteTest.aRequestThatPassedItsGateIsRefusedByADiskWithoutItsWitness` and `WitnessedWorkTest`.

**Cost.** One lookup in the store for each such request.
