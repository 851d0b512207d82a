# A sweep that began on an old disk deleted a result on the current one

**Found by.** The simulator, in one of 3,000 seeds, after an unrelated change had redrawn its runs.

**How it showed.** A loss was accepted on a disk that had a job's files but not its manifest, so the job failed. The
current disk was then put back, and after the next `accept-loss` its output was gone.

**Cause.** The janitor asked the old disk for the manifest, found none, and sent its delete. The disks were swapped
23 ms later, and the delete landed after that. A real delete is repeated for as long as storage is down, so the
window was much wider than it looks. "Dead is permanent" holds in one history, and an accepted loss makes two.

**Fix.** Once a log has accepted a loss, each try of a sweep's delete needs the marker that was confirmed just before
the sweep's decision. Without it, the sweep starts again.

**Test.** `SweepOnAnotherDiskTest`.

**Cost.** A few more requests for each sweep of such a cluster. The look for the marker and the delete are two
requests, so storage that restarts on another disk between them is still not noticed.
