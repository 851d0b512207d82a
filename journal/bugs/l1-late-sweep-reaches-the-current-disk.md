# A sweep's late delete removed a published file from the disk that was put back

**Found by.** The tester of recorded bugs, a model that wrote none of the code.

**How it showed.** A proxy held a sweep's delete while the current disk was put back. The confirmed result lost its
file.

**Cause.** The witness and the delete were two requests.

**Fix.** The request names its witness in the header `x-mayfly-beside`, and the bundled store refuses it unless it holds
that object.

**Still open.** S3 and MinIO have no condition on another object. There the witness is still asked for just before and
after.

**Test.** `LateDeleteTest.aRequestThatPassedItsGateIsRefusedByADiskWithoutItsWitness` and `WitnessedWorkTest`.

**Cost.** One lookup in the store for each such request.
