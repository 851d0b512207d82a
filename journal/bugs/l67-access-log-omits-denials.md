# The access log left out what was denied

**Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it showed.** A statement that was denied in planning, or a denied request to the API, left no line at the schedulers.

**Cause.** The access log follows the replicated log, and such a request adds no record.

**Fix.** The leader writes each denial of a route to `denied.jsonl`. It is a file of its own, since denials cost nothing and could push out the lines of jobs.

Questions about the catalog, and who asked to accept a loss, go to `asked.jsonl`. All three files kept only 128 MiB, so a user could push out their own lines with queries. Now the
files of 30 days stay as well. That is bounded by the disk's free room, since a full disk would stop the scheduler.

**Test.** `UntrustedUsersTest.aDenialIsRecordedWithItsUser` and `soIsAQuestionAboutTheCatalog`, and `LogRotationTest.anArchiveKeepsEveryRecentFile`.

**Cost.** A line for each statement that is planned, and up to 32 GiB of a scheduler's disk for each file. Whoever writes more than that in 30 days still pushes lines out.
