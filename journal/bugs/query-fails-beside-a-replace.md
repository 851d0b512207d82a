# A query failed if its table was replaced as it was planned

**Found by.** A tester, a model that wrote none of the code, before 0.5.0 was released.

**How it showed.** Beside a loop of `CREATE OR REPLACE`, 8 of 9 queries from the command ended with a conflict.

**Cause.** Only changes were planned again after a conflict.

**Fix.** The command and `Statements.query` plan a query again too, up to 10 times. A detached query, which Python starts, is planned again by whoever waits for it.

**Test.** `DefinitionsTest.aQueryWhoseTableIsReplacedAsItIsPlannedIsPlannedAgain`.
