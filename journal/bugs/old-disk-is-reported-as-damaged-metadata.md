# On an old disk, a query blamed its table's metadata

**Found by** a tester of 0.5.0, a model, and again by the guide's restore in `FollowedPagesTest` on a busy machine.

**How it showed.** Just after a restore, a query said that a metadata file was missing or damaged, and not that the bucket was older than the log.

**Cause.** A plan waited for the leader's stamp only if it had listed something, and reading a table lists nothing. The catalog's answer did not stand in for that: by reading, the leader gives it after two seconds even if its look has not ended.

**Fix.** A plan that has missed an object waits for the stamp too. Sound queries pay nothing.

**Test.** `BucketStateTest.lostHistoryExplainsAMissingFileThatNoListingNamed`, which failed without the fix.
