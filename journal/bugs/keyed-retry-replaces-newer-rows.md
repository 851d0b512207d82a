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

A tester of tables and one of restores, both models, found that a file's notes were lost after its own write to the table, after a resume, beyond a closing's room and when an accepted loss ended its job, and that a later
`DELETE` and `INSERT` had none. Those are fixed, as are [joins](../keeping-newer-work.md#joins-that-choose-partitions), [whole tables, and denied or killed sends](../keeping-newer-work.md#the-later-statements-of-a-file).
`aRetriedFileKeepsANewerTableThatALaterStatementReplaces`, `aFileThatWasKilledBetweenTwoStatementsKeepsNewerRows`, `aRetryOfASendThatWasOnlyDeniedKeepsNewerRows` and nine more cases of
`aRetryKeepsNewerRowsThatItDoesNotRead` were seen to fail without the fixes. `aRetriedFileKeepsANewerPartitionThatALaterStatementReplaces`, `aFailedPlanGuardsMoreTablesThanItsNotesHaveRoomFor` and
`CatalogTest.theRetryOfAJobThatALossHasEndedKeepsNewerRows` cover the testers' cases.

A tester of those fixes, a model, found more. A load that only joined a changed table passed for a summary, an `optimize` dropped a note, and so did a refused retry that a restore had lost. A full join, a new summary table, and scratch tables
that a view or the last query reads were refused. All are mended. A later `DELETE` and `INSERT` is still refused if the next day's `optimize` and expiry hide whether its rows are newer.

**Still open.** In each row, both histories send the same requests, and the manual promises that the second goes on.

| Newer rows are replaced | The same requests, when they are sound |
|---|---|
| A command is killed before it has submitted anything, and is sent again later | The first command was given up for good, and the later one is a new load that is meant to replace the day. No statement had been accepted |
| A later statement rebuilds a table `WHERE region = 4`, and a template put that 4 there as the day | The 4 is the same every night, so this is a summary |
| A later statement fills `latest`, and another copies from it | `latest` is a scratch table |
| A later statement rebuilds a partition from a table that the file has added to, and someone has corrected that partition | The newer write is the next day's rebuild of the same summary |

The first two rows have tests in `OpenRetryBugsTest` that are marked as expected to fail: `aRetryKeepsNewerRowsIfTheFirstSendWasKilledBeforeItSubmitted` and `aRetryKeepsANewerTableIfATemplateWroteItsDayIntoALaterStatement`.

A later statement that swaps the table by two renames is not checked either, and one attempt failed: a rename was counted as a replacement if the next statement gives its name to another table, but the swap still ran, and the reason was not found. `aRetriedFileKeepsANewerTableThatItCopiesOrSwaps` is marked as expected to fail.

**Cost.** Such a retry needs a new key, even if it rebuilds its table from current rows. So does that of a file which leaves its staging table
filled, once another day has run, and one whose later statement replaces a whole summary that uses a parameter. The check lasts for as long as the failed try is in the history.

**In 0.7.0.** [A keyed file is one transaction](../a-file-is-one-transaction.md) with one guard, which outlasts the history. Only the send that was killed before it submitted is left, and its test is in `LateDaysTest`.
