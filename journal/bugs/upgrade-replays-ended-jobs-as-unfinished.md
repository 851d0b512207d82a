# One failed job in a log of 0.2.0 made the upgrade lose later jobs

**Found by** a tester of operations and storage, a model.

**How it showed.** Under 0.2.0 a `TaskJob` reported a bad record with none allowed, and failed. After an upgrade, that job and a later one counted as unfinished. Following the
advice to cancel them lost two more jobs with their keys, and a retried append ran twice.

**Cause.** A record of 0.2.0 was recognised by its field `allowed` being above zero. With zero, the commit no longer failed its job on replay. The job kept its path, later reservations were
refused, and every lease token after them shifted.

**Fix.** The job's plan format says which release it is from. A field's default can't.

**Test.** `UpgradeTest.anOlderReleaseMustGoByWayOfTheLast`, since only 0.4.0 replays such a log now.

**What is not mended.** A cluster that went through this under 0.3.0 has lost those jobs. If it has taken no snapshot since, its log holds entries that were answered from the wrong state, and no
replay can agree with both releases. This one agrees with 0.2.0.
