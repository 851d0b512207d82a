# Some objects stay in the bucket for good

**Found by** the authors of earlier releases. The manual states most cases.

**How it shows.** The files of a commit or a job that an accepted loss gave up stay, even after their table is dropped. So do the uploads of a reservation that 0.4.0's log ends on.
No answer changes, but they take space and may hold rows.

**Cause.** Mayfly deletes only what the log or a commit's copy shows to be dead. These belong to jobs that it no longer knows.

**Open.** No fix was built. A better backup may need the files that were given up, so only an operator's command could delete them, and there is none.
The upgrade could log each such reservation as abandoned. But it [can't tell](../translating-an-old-log.md) one from a refusal or a repeat, so every refusal would become a job in the history.

**Tests,** expected to fail: `BusyRestoresTest.theFilesOfACommitThatWasGivenUpGoWithTheirTable` and `EarlierLogTest.aReservationWithNoSequelStaysKnownSoThatItsUploadsAreSwept`.
