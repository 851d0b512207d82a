# A commit's copy landed on a restored backup, and ruined a table

**Found by** the tester of restores, a model that wrote none of the code. 0.5.0 has it too.

**How it showed.** The disk failed while the leader stored the copy of an expiry. After the restore, `accept-loss` kept that unconfirmed commit, whose head the backup lacked, and the table could not be read.

**Cause.** The write was retried until some disk took it, and a rebuild never goes back past a commit that releases files.

**Fix.** On a disk that is older than the log, the rebuild ignores the copies and marks of commits that the log has sealed and never served.

If the log is lost too, the disk itself must show it. From level 6 a summary precedes each deletion, so a release that no summary includes has deleted nothing there.
The rebuild may stop short of such a commit, after it has checked the objects that the commit released. A first try did so for any missing object, and gave up confirmed
commits that `RebuildsTest` requires it to keep. So no whole commit may lie between the last sound state and the release.
Writing each copy beside a witness was the other way, and takes seven requests in a row for each commit.

**Tests.** `BusyRestoresTest.whatTheLeaderStillWritesThereDoesNotCount` and `aLateCopyDoesNoHarmThoughTheLogIsLostToo`, which failed without the fixes, and `norDoTheLateCopiesOfAnInsertAndADrop`.

**Cost.** Without the log, a late copy looks like a commit whose objects are lost, so the operator must add `--give-up-commits`. At level 5 the table still stays damaged.
