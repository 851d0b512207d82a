# `accept-loss` gave up commits unasked if the newest copies were the missing ones

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** A copy of the bucket lacked the newest copy of a commit, or all of them. `accept-loss` succeeded, and
a day or every table was gone.

**Cause.** It objected only if it found copies above the rebuilt catalog.

**Fix.** It also objects if a key's mark or a summary names a later commit, or if the log has served one and the
bucket's markers are no older than the log's.

**Still open.** If the log is lost together with the copy of the last commit, and that commit had no key and no summary,
nothing shows that it was made.
`RestoresTest.aMissingNewestCopyIsNoticedWithNeitherKeyNorLog` shows this, and is marked as expected to fail.

**Test.** `RestoresTest.aMarkShowsThatTheNewestCopyIsMissing` and `soDoesALogWhoseLastMarkerTheBucketHas`.

**Cost.** One listing of the marks. They are read a second time only if there are more than the copies account for.
