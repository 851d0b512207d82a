# A REVOKE in another letter case did nothing

**Found by.** A tester, a model that wrote none of the code, before 0.5.0 was released.

**How it showed.** After `GRANT ... TO mal`, `REVOKE ... FROM MAL` succeeded, and that user still read the table.

**Cause.** The parser kept the case of users' names. Rights ignored it, but a revocation compared exactly.

**Fix.** The parser folds grantees and owners as it does all other names. A transaction that is sent over HTTP must still fold them itself.

**Test.** `TrinoClientsTest.aTeamOwnsASchemaThroughARole`.
