# DROP TABLE of a file's own external table dropped the stored table of that name

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was tables.

**How it showed.** A load declared its input as `clicks`, filled `s.clicks` from it, and ended with `DROP TABLE clicks`.
The stored table went, with its history. `TRUNCATE`, `DELETE` and `UPDATE` also changed the stored one.

**Cause.** Only a query's tables were looked up among the declarations. Every other name was completed with the
session's schema.

**Fix.** `NameReader`, through which all those names pass, reports each that has no schema, and `ScriptReader` refuses
one that the file declares. That happens as the file is read, so none of it runs. A declaration further on counts too,
since `DROP TABLE IF EXISTS t; CREATE EXTERNAL TABLE t` is a habit from Hive.

A `DROP` could have ended the declaration. It would then be a statement that does nothing, and would need a rule for its
key.

**Test.** `StatementsTest.aDeclaredNameNeverMeansTheStoredTable`, with 15 statements, and
`norDoesItBeforeItsDeclaration`.

**Cost.** `INSERT INTO clicks SELECT * FROM clicks` used to work, and now needs the schema in its target.
