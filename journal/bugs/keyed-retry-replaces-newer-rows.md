# A keyed retry, or a `DELETE` and `INSERT` by the clock, replaced newer rows

**Found by.** The model that made the first fixes of 0.6.0, which listed it as a known issue.

**How it showed.** An overwrite failed, a row was added, and the retry under its key removed that row. A transaction that counted
events up to `now()` met a newer run, and put the older count back.

**Cause.** Only a resume was checked against the failed job's notes, and a transaction with a `DELETE` counted as working on the
rows that it finds.

**Fix.** Both are refused. See [keeping newer work](../keeping-newer-work.md).

**Test.** `NewerWorkTest.aRetryUnderAKeyKeepsNewerRows` and `anOvertakenDeleteAndInsertDoNotBringBackAnOlderTime`. Both were seen
to fail without the fix.

**Still open.** A colleague's retry replaces the newer rows, and so does that of a file which reads the table later.
`OpenKeyBugsTest.aColleaguesRetryKeepsNewerRows` and `aRetriedFileThatReadsItsTableLaterKeepsNewerRows` are marked as expected to fail.

**Cost.** Such a retry needs a new key, even if it rebuilds its table from current rows. The check needs the sender's own failed
job. It leaves out a table that a later statement of the file names.
