# An upgrade locked out a user who was added after going back

**Since 0.7.0 [users are in the log](../users-in-the-log.md),** and the code and the tests that this entry names are gone.

**Found by** a tester, a model that wrote none of the code, as a lead.

**How it showed.** Under 0.5.0 a name was granted a table before it was a user. The cluster was upgraded and taken back, and the user was added. After the next upgrade her token got 401, "was an earlier user's". This was shown with both real releases.

**Cause.** The first upgrade noted for good that the name had left, since it had rights and no line. 0.5.0 knows nothing of that note.

**Fix.** Until the level is raised, the note says only that the name is absent. A line that a scheduler finds at its start clears it, as at a first upgrade. A line that appears while the scheduler runs is still
refused, and stays so through a restart. Noting nothing before the raise would have let such a line take a leaver's rights. Nothing in a scheduler's folder shows that 0.5.0 has run there since.

**Test.** `LeaversTest.aUserWhomTheLastReleaseHasServedSinceIsNoNewcomer` and `aLineThatWasRefusedBeforeTheRaiseStaysRefused`.

**Cost.** Below level 6, a line that is added by hand while the schedulers are down takes over such a name, as it did under 0.5.0. A name whose removal 0.6.0 saw needs `# inherits` whichever release adds it again.
