# `accept-loss` gave up commits unasked if the newest copies were the missing ones

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** A copy of the bucket lacked the newest copy of a commit, or all of them. `accept-loss` succeeded, and
a day or every table was gone.

**Cause.** It objected only if it found copies above the rebuilt catalog.

**Fix.** It also objects if a key's mark or a summary names a later commit, or if the log has served one and the
bucket's markers are no older than the log's.

That left no trace of a last commit with no key, if the log was lost with its copy. From level 6 on a copy
[has a spare, and each marker names the last commit that was copied](../surviving-a-lost-copy.md).
`RestoresTest.aMissingNewestCopyIsNoticedWithNeitherKeyNorLog` failed without that.

**Test.** `RestoresTest.aMarkShowsThatTheNewestCopyIsMissing` and `soDoesALogWhoseLastMarkerTheBucketHas`.

**Cost.** One listing of the marks. They are read a second time only if there are more than the copies account for.
