# A second `wait` ran a statement that the first had settled

**Found by** the tester of histories, a model that wrote none of the code.

**How it showed.** A detached `DELETE` met a conflict, and the first `wait` failed since its table had gone. After a colleague
made a new table of that name, a second `wait` emptied it.

**Cause.** A try that ended in planning left its submit key free, so nothing recorded its outcome.

**Fix.** Such a try closes its key with the reason, and every client reports what the log has. See [one outcome for a
statement](../one-outcome-for-a-statement.md).

**Test.** `OneOutcomeTest.aTryThatCouldNotBePlannedIsNotMadeByALaterWait` and `aTryThatHadNothingToDoIsNotMadeByALaterWait`.

**Cost.** Two log records for each such try. The reason is cut to 185 characters.
