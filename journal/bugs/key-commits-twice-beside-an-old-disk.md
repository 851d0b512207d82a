# A table's key committed twice if the look for its mark reached an old disk

**Found by.** The tester of histories, a model that wrote none of the code.

**How it showed.** A relay sent only the looks for a key's mark to an older copy of the store. The repeat committed
again.

**Cause.** The marker before the look and the listing after it were separate requests, which reached the right disk.

**Fix.** A key's holder looks beside the log's last marker. The request names its witness in the header
`x-mayfly-beside`, and the bundled store refuses it unless it holds that object.

S3 and MinIO have no condition on another object, and there two stray requests were enough. Now the look has the store copy
the witness to a new name beside the mark, which only a disk with the witness can do. One listing must then show that copy
and no mark. `StrayRequestsTest.aMarkIsNeverCalledAbsentWhicheverRequestsStray` sends each subset of the five requests to a
second MinIO, and failed without the fix. On an idle MinIO a look takes 17 ms in place of 2. It has not run on S3 itself.

**Test.** `RestoresTest.aKeyWhoseLookAloneReachedAnOldDiskIsSoughtAgain` and `LateDeleteTest`.

**Cost.** Three more small reads for each keyed statement and era.
