# Erased rows stayed in the bucket after an accepted loss or a lost copy

**Found by.** The tester of recorded bugs, a model that wrote none of the code.

**How it showed.** A row was deleted and its snapshots expired. Its file stayed if the log was lost just then, or if the
copy of the commit that added it was missing.

**Cause.** An accepted loss cancels pending deletions until the next expiry, and nothing said so. A deletion followed
the table's copies only as far as the first missing one.

**Fix.** The `accept-loss` command starts an expiry of no snapshot on each table that needs one. A deletion steps over a
missing copy along the catalog's chain, and takes a released file in that commit's own folder for the table's.

That left files behind if the missing copy was the expiry's own, if their insert rode in that commit, or if their table
was dropped. A deletion now puts the copy back from [its spare](../surviving-a-lost-copy.md). These failed without that:
`ReleasesTest.anExpiryDeletesFilesThoughItsOwnCopyIsLost`, `aDropDeletesFilesThoughEveryCopyIsLost` and
`GroupsTest.anExpiryDeletesARidersFilesThoughTheGroupsCopyIsLost`. A commit from before level 6 has no spare, so there the
deletion still waits for the copy.

If no table remained, there was nothing to expire, and the files of dropped ones stayed. From level 6 the command has a
record logged that renews those deletions. `BusyRestoresTest.theDeletionOfTheOnlyTableCanBeRenewed` failed without it.

**Test.** `ReleasesTest.anExpiryDeletesFilesOnBothSidesOfAMissingCopy` and
`anAcceptedLossCancelsDeletionsUntilTheNextExpiry`.

**Cost.** One small job for each such table.
