# An INSERT of a UNION dropped rows whose doubles round to the same REAL

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was tables.

**How it showed.** A query of 100 rows stored 4.

**Cause.** To keep integers from meeting in a `DOUBLE`, each side of a `UNION` was converted to the table's types. That
came before the rows were compared.

**Fix.** Below a `UNION` that compares, a column is converted early only if it is an exact number and no side is a
`REAL`, since different values then stay different. The rest are converted afterwards, and [fail if they were rounded
meanwhile](../rounding-on-the-way-to-a-table.md).

**Test.** `ExactWritesTest.aUnionComparesItsRowsBeforeTheyAreRounded`.

**Cost.** None measured.
