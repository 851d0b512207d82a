# A row's unquoted field names kept their capitals

**Found by** a tester, a model, that compared SQL with Trino 434. A cast to `ROW(Cents INTEGER)` and then to JSON gave the key `Cents`, and Trino `cents`. So a sum over `$.cents` was null.

**Cause.** `ColumnTypes` kept each name as it was written, in both dialects.

**Fix.** In Trino's dialect, a cast or a stored table's declaration puts a name with no quotes in lower case. Fields are found in any case, so tables that have capitals are read and written as before.
`SHOW CREATE` now quotes capitals, so that its statement makes the same table. Stored views [keep their columns](../views-keep-their-columns.md).

**Test.** `TrinoDialectTest` with three queries of `verify/trino/scopes.py` and two declarations, which failed without the fix.

**Cost.** JSON that is built this way has other keys than in 0.5.0, in a view too. Quotes keep the capitals.
