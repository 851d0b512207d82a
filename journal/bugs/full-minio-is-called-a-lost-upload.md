# A put to a full MinIO blamed a lost upload

**Found by.** A tester of the latest fixes, a model that wrote none of the code. No release had the bug.

**How it showed.** After 402 s, `put` said only that storage had lost a part. 0.3.0 gave the store's answer after 132 s.

**Cause.** Since uploads survive a rolling restart, a part that MinIO keeps putting off counts as lost, and the file is sent up to three times. The message left out the cause.

**Fix.** The message gives the store's answer, and a 507 is not taken for a loss.

**Test.** `MisbehavingServerTest.aPartThatIsNeverTakenFailsWithTheStoresAnswer`.

**Cost.** MinIO may also answer 503 when its disks are full, as it does after such a restart. The put then still takes three times as long to fail.
