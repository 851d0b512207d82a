# An exact number that met a DOUBLE on its way into a table was stored rounded

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was the recorded bugs.

**How it showed.** `coalesce(id, 0e0)` stored 9007199254740993 as 9007199254740992 in a `BIGINT`. So did a `CASE`, an
array and a subquery.

**Cause.** The value was already a `DOUBLE` when its conversion for the column was checked.

**Fix.** The statement fails. [Rounding on the way to a table](../rounding-on-the-way-to-a-table.md) has the design.

**Test.** `ExactWritesTest.noStatementStoresANumberThatADoubleHasRounded`. `AssignmentsTest` has 24 routes in both
dialects, and seven roundings that must stay.

**Cost.** A wide number that takes such a route is checked row by row, as one that goes straight into a `DOUBLE` is.
That was not timed.
