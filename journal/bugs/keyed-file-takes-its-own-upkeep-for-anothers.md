# A keyed file took its own expiry for another's change

**Found by** the tester of the fixes, a model that wrote none of the code.

**How it showed.** A file that ran alone was refused after its own `expire_snapshots`, if one of its `ALTER`s had nothing to do.
No release had this.

**Cause.** With the history gone, the check counts versions, and it expected one from each `ALTER`.

**Fix.** Fewer versions than that pass too.

**Test.** `KeyedFilesTest.aFilesOwnUpkeepDoesNotStopIt`.

**Cost.** In a file that expires its own staging table, each `ALTER` with nothing to do can hide one commit by someone else.
