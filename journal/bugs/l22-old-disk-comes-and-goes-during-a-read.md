# A client's read counted although an old disk came and went during it

**Found by** the authors of an earlier release, by reasoning. The manual stated it.

**How it showed.** The store was restarted on a backup during a listing, and then on its own disk. The leader had not looked meanwhile, so the stamp stood, and the listing lacked a confirmed file.

**Cause.** Only the leader judged disks, and only when it looked.

**Fix.** The bundled store states the number of its newest marker in each reply. That never falls on one disk, so a client whose reply has a lower one than an earlier reply reads again.
A number for each run of the store was the other way, but then every plain restart would fail the puts under way. Having each request name a marker fails once that marker is tidied away.

**Still open.** Other stores state nothing. On those this leaves what a healthy store would, so the manual lists it among the faults that can't be noticed.
One MinIO was listed before a put, after it, and after a restart on the earlier disk. The last reply had the same files and headers as the first, but for the time, the request's id and a rate limit that follows free memory.
`x-amz-id-2` was the same in all three, so no reply tells a disk or a run. A witness in the listing, as a key's mark has, would have to be written into users' folders, and would vouch for one page only. S3 was not tried.
`OpenMinioBugsTest.aClientNoticesThatAnOlderDiskHasAnswered` is expected to fail.

**Test.** `OldDiskClientsTest.aReadIsMadeAgainIfAnOldDiskCameAndWentUnseenButNotAfterARestart`, which failed without the fix.

**Cost.** One lookup in the store's index, and about 30 bytes, for each reply. It was not timed.
