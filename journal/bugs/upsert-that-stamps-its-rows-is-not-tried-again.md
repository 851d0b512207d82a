# An upsert that stored `now()` was not tried again

**Found by** the tester of the fixes, a model that wrote none of the code.

**How it showed.** Of six transactions that each deleted and inserted their own id, with `now()`, five failed. No release had
this.

**Cause.** The new refusal to replace newer rows with an older clock goes by files, and the winner had only copied the others'
rows into a new one.

**Fix.** Unless it is resumed, a statement that reads the table which it writes is tried again, since it works on the rows that it
finds.

**Test.** `NewerWorkTest.aStatementThatStampsTheRowsThatItFindsIsTriedAgain`.

**Cost.** A `DELETE` with a condition and an `INSERT` that chooses its rows by the clock can again replace a newer run's rows
after a conflict.
