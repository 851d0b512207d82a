# Dropping a table opened the rows that a view had stored from it

**Found by** a model, by reading. It was then reproduced through a gateway with Trino's JDBC driver.

**Cause.** A table's grants go with it. For a table that had gone, a materialized view's rows were judged by whatever had its name now, and were open to the
view's owner if nothing had. So a `DROP` undid a `REVOKE`, and an owner who created a table of that name could pass the old rows on, though they never had a
grant option. The same held after `DROP SCHEMA`, for an external table and through other views. A grant on a table's replacement also counted for the old rows.

A table that was renamed during a refresh escaped a later `REVOKE` too. The seal recorded its new name, so it did not seem to have moved, and the query no longer led to it.

**Fix.** The rows are shown only while the view's query leads to exactly the entries that its last refresh read.
[The options are with the design](../trust-and-rights.md#rows-that-outlive-their-table), and [two races were mended later](gaps-in-tables-and-rights.md).

**Test.** `StoredRowsRightsTest`, and `StoredRowsTest.renamingTheTableInMidRefreshDoesNotEscapeARevoke`.
