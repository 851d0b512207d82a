# After a better backup was accepted, a kept day ran again over a later one

**Found by** a tester of the operator's tools, a model.

**How it showed.** Days 1 to 3 published to `latest`. A backup of day 1 was accepted and day 2 was repeated. A backup of day 3 was then accepted, and all days were repeated.
Day 2 ran again, every command exited 0, and `latest` went back to day 2.

**Cause.** A retry looked only at its key's last job. That was the repeat on the old disk, which had been lost, and not the first job, which stood again.

**Fix.** A retry looks at the key's last job that has succeeded or has not ended. Passing over only lost jobs would have missed a repeat that had failed on the old disk.

**Test.** `ChangedDiskTest.aDayThatWasRepeatedOnAnOldDiskDoesNotRunAgainOnABetterOne`.
