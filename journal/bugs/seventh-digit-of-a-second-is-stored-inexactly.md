# A time with over six digits of a second was cut or rounded as it was stored

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was tables.

**How it showed.** `23:59:59.9999999` was stored as midnight, a whole day earlier, and an instant moved into the next
year.

**Cause.** `Assignments` checked only numbers and dates, and took the plain cast from text for times.

**Fix.** Text with a seventh digit that is not zero is refused for every type of time. So is such a constant after its
type's name, or beside a time in a `CASE`, [if it reaches a column](../rounding-on-the-way-to-a-table.md).

The numbers' check was tightened too. `'-Infinity'` for a `REAL` threw Java's own exception. An integer passed if the
nearest `DOUBLE` or `REAL` merely printed as it, and 2^30 was refused for a `REAL`, which holds it.

**Test.** `TypePairsTest` stores edge and seeded values for every pair of types, alone and inside an array of maps of
rows. Each must be kept or refused, and kept if it fits. Before the fix it stopped at the infinity.
`AssignmentsTest.norIsAnyOtherValueRoundedOnItsWay` has the constants.

**Cost.** None measured. Only constants are stored from text.
