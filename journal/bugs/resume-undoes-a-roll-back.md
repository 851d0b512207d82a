# A resumed overwrite deleted rows that a roll-back had restored

**Found by** the tester of the fixes, a model that wrote none of the code.

**How it showed.** A day was deleted, its reload failed, and the table was rolled back. The resume then replaced the restored row.

**Cause.** The check walked back from the current snapshot to the failed job's version. A roll-back makes no snapshot, so it found
no step.

**Fix.** The commit also fails if the last snapshot of that version is no longer an ancestor of the current one.

**Test.** `NewerWorkTest.aResumeKeepsRowsThatARollBackHasRestored`.

**Cost.** A roll-back from just before the failure looks the same once the table has had any other change, so that resume is
refused too.
