# A listing of markers that spanned two disks made the right one look old

**Found by** `LostHistoryTest.aJobThatFinishesUnwatchedOnAnOldDiskPublishesOnTheRightOne`, once, on a busy machine.

**How it showed.** The right disk was back, and the cluster refused every request for good as "the bucket is older". The marker that the log had last confirmed was only on the old disk.

**Cause.** A listing on the old disk showed the new marker without the last. The leader then asked for the last by name, which reached the right disk, and joined the two answers.

**Fix.** When a marker is found by name, the first listing is dropped, and only the one after it counts.

**Test.** `MarkerListingTest`.
