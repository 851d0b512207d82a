# A damaged manifest kept `accept-loss` from ending

**Found by** a tester of the operator's tools, a model.

**How it showed.** Storage answered 410 for one manifest. `accept-loss` timed out, and every command stayed refused.

**Cause.** The survey passed over bytes that were no manifest, but took the store's word for damage as a fault to retry.

**Fix.** Both are passed over, and so is a version with such a file. If it was the newest, its job has failed, and the last whole version is
published again.

**Test.** `RestoreTest.aManifestThatStorageCannotReadCountsAsLost`.
