# A table's key committed twice if the look for its mark reached an old disk

**Found by.** The tester of histories, a model that wrote none of the code.

**How it showed.** A relay sent only the looks for a key's mark to an older copy of the store. The repeat committed
again.

**Cause.** The marker before the look and the listing after it were separate requests, which reached the right disk.

**Fix.** A key's holder looks beside the log's last marker. The request names its witness in the header
`x-mayfly-beside`, and the bundled store refuses it unless it holds that object.

**Still open.** S3 and MinIO have no condition on another object. There the witness is still asked for just before and
after.

**Test.** `RestoresTest.aKeyWhoseLookAloneReachedAnOldDiskIsSoughtAgain` and `LateDeleteTest`.

**Cost.** Three more small reads for each keyed statement and era.
