# JDBC's query timeout, and a null decimal, failed sound statements

**Found by** a tester, a model that wrote none of the code, whose part was the clients.

**How it showed.** After `setQueryTimeout` even `SELECT 1` failed. So did a null `DECIMAL` or `CHAR`, and any statement
of a connection with over 1,000 prepared ones.

**Cause.** The driver sends the property `query_max_run_time`, and `CAST(NULL AS DECIMAL)` with no digits. Prepared
statements were counted before those that the text does not name were dropped.

**Fix.** The property is a deadline, the two nulls get a whole type, and only the prepared statements that the text may
name count.

**Test.** `TrinoClientsTest.aQueryTimeoutEndsOnlyWhatOutlastsIt`, `aNullNeedsNoSizeForItsType` and
`ClientStatementTest.aConnectionMayKeepOverAThousandPreparedStatements`.

**Cost.** The timeout starts with the job, so it leaves out the wait for a planner.
