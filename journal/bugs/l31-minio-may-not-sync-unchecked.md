# A MinIO that did not sync passed unchecked if the key could not ask

**Found by** a review of the recorded limits, by a model.

**How it showed.** With a key that lacked `admin:ServerInfo`, the check passed on a node that acknowledges writes before they are on its disk.

**Cause.** A denial was taken for a store that is not MinIO.

**Fix.** `up`, `create-bucket` and `doctor` fail on that denial, and name the right.

**Test.** `MinioContractTest.aKeyThatMayNotAskWhetherNodesSyncIsRefused`, which failed without the fix.

**Cost.** Such a key needs one more right.
