# A job's last sweep deleted a table's files from a better backup

**Found by.** The tester of leads, a model that wrote none of the code.

**How it showed.** One queued insert committed in two histories. A minute after the better backup was accepted, the
job's last sweep deleted four files of its table.

**Cause.** The commit had the same number and job in both histories, so the log kept the list of files from its own run,
and called the others dead.

**Fix.** The rebuild [follows the chain](../commits-by-their-chain.md) and gives the log the summary in each copy of its
jobs. That differs in its time, so the log drops its own seal, and the sweep spares what the copy names.

**Test.** `RestoresTest.aJobThatCommittedInBothHistoriesKeepsTheFilesOfTheOneThatCounts`.

**Cost.** None.
