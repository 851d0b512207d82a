# A crash as the log began a segment failed the next start

**Found by** a tester of operations and storage, a model, and by chance by `RestoreTest`.

**How it showed.** The newest segment had no bytes. The first start ended with a `NullPointerException`, and the second worked.

**Cause.** Ratis deletes an empty open segment when it is asked for its range, and returns null.

**Fix.** The check at the start allows for that. It is part of the [fix for damaged
segments](damaged-segment-hangs-three-members.md).

**Test.** `DiskTest.aSegmentThatWasOnlyJustCreatedDoesNotStopTheStart`, which fails without the fix.
