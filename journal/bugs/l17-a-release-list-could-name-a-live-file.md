# A list of released objects could name a live file of its own table

**Found by** reasoning, while [deletion](../deleting-the-files-of-tables.md) was designed. It has never been seen.

**How it would show.** The leader parses no Iceberg, so it deletes a file of the table that a commit's list names, even if a snapshot still does.

**Who can write such a list.** Mayfly's `Expiry` and `ViewCommitter`, and a job's own code. Only a trusted user may run code, and such a user [can delete the whole bucket](../../docs/guarantees.md) anyway.
So it breaks a promise only if Mayfly's own lists are wrong.

**Fix.** None, since no wrong list was found. A second task that checked the list would be job code too.

**Test.** `UpkeepTest.racingJobsLeaveTheRowsOfTheirOrderOfCommitsAndNoGarbage` compares a table's files with those of its snapshots after each expiry.
