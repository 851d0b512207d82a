# After a move to a new bucket, a put with an old profile succeeded and was lost

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** The cluster moved to a copy of its bucket. A user's `put` into the old bucket succeeded, and her
`get` gave a replaced version.

**Cause.** The leader vouched for its own bucket, and the client never checked that it was using the same one.

**Fix.** A stamp names the leader's last marker, which the client must find in its bucket, when it takes the stamp and
at each marker that it asks for. Comparing names or endpoints would not do, since one store has many addresses and two
stores can have buckets of one name. A key that may not read the markers skips the check.

**Test.** `CopiedBucketTest.aProfileThatNamesAnotherCopyOfTheBucketIsRefused`.

**Cost.** One more small read for each stamp and each marker.
