# `cancel` missed the try after a conflict

**Found by** the tester of histories, a model that wrote none of the code.

**How it showed.** `cancel` said that a job had already ended, while its next try was queued. That try then deleted the rows.

**Cause.** The command cancelled the first job before it looked for later ones, and the refusal ended it. Between tries there was
nothing to cancel.

**Fix.** The leader's cancel follows the statement to its last job, or closes the key of the try that is due. So it also works for
an administrator and from the web page.

**Test.** `OneOutcomeTest.aCancelBetweenTriesEndsTheStatement`, and `RacingDriversTest`.

**Cost.** A cancel takes one more linearizable read. Cancelling a failed job now also cancels the job that has resumed it.
