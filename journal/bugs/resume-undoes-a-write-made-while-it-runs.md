# A resumed job undid a write that was confirmed while it ran

**Found by** the tester of refresh and resume, a model that wrote none of the code.

**How it showed.** A resumed `CREATE OR REPLACE` or refresh succeeded, and a row that had been confirmed meanwhile was gone.

**Cause.** Only the heir's reservation was checked, and the try after a conflict was a plain new request. A replacement also never
conflicted with an insert into the table that it replaces.

**Fix.** Every try of a resumed statement is compared with what the failed job found, and declares a read of each table that it
drops or replaces. See [keeping newer work](../keeping-newer-work.md).

**Test.** `NewerWorkTest.aResumeKeepsWhatIsWrittenWhileItRuns`.

**Cost.** The replaced table's files are pinned while the resumed job runs.
