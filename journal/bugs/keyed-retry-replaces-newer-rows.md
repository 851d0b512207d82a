# A keyed retry, or a `DELETE` and `INSERT` by the clock, replaced newer rows

**Found by.** The model that made the first fixes of 0.6.0, which listed it as a known issue.

**How it showed.** An overwrite failed, a row was added, and the retry under its key removed that row. A transaction that counted
events up to `now()` met a newer run, and put the older count back.

**Cause.** Only a resume was checked against the failed job's notes, and a transaction with a `DELETE` counted as working on the
rows that it finds.

**Fix.** Both are refused. The first fix missed a colleague's retry, a mended one, one after a conflict or a failed plan,
a statement that read another partition of its table, and a file that read the table later. A tester of that fix, a
model, found the fifth. [One rule](../keeping-newer-work.md#retries-under-a-key) now covers them all.

A tester of that rule, a model, found three more cases. A file that dropped its table and renamed a copy back was taken for one that removes the rows. An overwrite was not checked if
its file had failed before it, or had been mended by a statement in front of it, so a file now [passes its notes on](../keeping-newer-work.md#retries-under-a-key). And a roll-back or an expiry stopped
the retry of a day that had no rows.

**Test.** `NewerWorkTest.aRetryUnderAKeyKeepsNewerRows` and `anOvertakenDeleteAndInsertDoNotBringBackAnOlderTime`. Both were seen
to fail without the fix.

So were `aRetryKeepsNewerRowsThatItDoesNotRead`, `aMendedOrAColleaguesRetryKeepsNewerRows` and
`aRetryOfAStatementThatEndedAtAConflictKeepsNewerRows`, `anOverwriteThatIsMendedByAStatementBeforeItKeepsNewerRows` and
`aRetryFillsAnEmptyPartitionAfterARollBackOrAnExpiry`.

A key could also keep the notes of only one try that had no job, so a denied send hid the next. Each that knows more now leaves its own:
`aSecondFailedPlanGuardsATableThatTheFirstDidNotName`.

**Still open.** A later statement of a retried file replaces a whole table, newer rows and all. `aRetriedFileKeepsANewerTableThatALaterStatementReplaces` is marked as
expected to fail. A send that was denied, or killed before it failed, leaves no notes.

**Cost.** Such a retry needs a new key, even if it rebuilds its table from current rows. So does that of a file which leaves its staging table
filled, once another day has run. The check lasts for as long as the failed try is in the history. A scan with no condition on the partitions
counts as reading them all, even if a join then drops their rows.
