# After an old log was accepted, the repeat of an append that it knew was refused

**Found by** a tester of the fixes for retries, a model.

**How it showed.** The repeat was refused, because the total "was not made from" its result. It was, by a job that the log had lost.
0.3.0 returned the old job here, without knowing either.

**Cause.** A version with no known sources reads as a rebuilt table.

**Fix.** The first change only made the message say that this is not known. Now the log learns the lost job's sources from its
[receipt](../receipts.md). The refusal stays for a lost job of 0.3.0, which left none and may as well have rebuilt the table.

**Test.** `RecalledKeysTest.theNightsCommandsAreRepeatedAndEachAppendIsAppliedOnce`, and `RestoreTest.appendsThatTheLogHasLostAreNotAppliedAgain`.
