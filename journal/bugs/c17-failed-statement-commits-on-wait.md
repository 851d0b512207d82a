# A statement was shown as failed, and a later `wait` committed it

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** `status` said that a detached `UPDATE` had failed and changed nothing. Its user sent it again, and a later
`wait` applied it a second time.

**Cause.** `status`, `jobs` and the API showed the state of a job, while the statement still had tries left.

**Fix.** The leader knows whether a try is due. Such a statement is shown as queued, with what it waits for. See [one outcome for
a statement](../one-outcome-for-a-statement.md).

**Test.** `OneOutcomeTest.aStatementBetweenTriesIsNotShownAsFailed`.

**Cost.** A program that only polls the status of a detached statement now sees it queued until someone waits for it or cancels
it.
