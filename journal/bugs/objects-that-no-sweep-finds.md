# Some objects stay in the bucket for good

**Found by** the authors of earlier releases. The manual states most cases.

**How it shows.** The files of a commit or a job that an accepted loss gave up stay, even after their table is dropped. So do the uploads of a reservation that 0.4.0's log ends on.
No answer changes, but they take space and may hold rows.

**Cause.** Mayfly deletes only what the log or a commit's copy shows to be dead. These belong to jobs that it no longer knows.

**Open.** Two fixes were built. Each made its marked test pass, and neither was kept.

| Fix | What happened |
|---|---|
| The commit that accepts a loss gives each table the objects of its given-up copies (L125) | They went when the table was dropped, and 700 seeds of the simulator passed. But they stayed after an expiry, and so did the files of a table that the loss had taken whole. It also made that one copy grow with all that was given up, though a copy of over 64 MiB can't be read |
| The upgrade logs each reservation with no sequel as abandoned (L124) | It [can't tell](../translating-an-old-log.md) one from a refusal or a repeat. 200 tries of one key became 200 jobs, which would count against the history of real ones |

The rest can be found only by listing, so it would take an operator's command, and there is none.

**Tests,** expected to fail: `BusyRestoresTest.theFilesOfACommitThatWasGivenUpGoWithTheirTable` and `EarlierLogTest.aReservationWithNoSequelStaysKnownSoThatItsUploadsAreSwept`.
