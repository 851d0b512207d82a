# date_diff of stored instants differs from Trino's

**Found by** a tester of SQL, a model.

**How it showed.** From March 1 to April 1 in New York, Mayfly gives 31 days and Trino 434 gives 30.

**Cause.** Trino counts in UTC if an operand has over three digits of a second, and otherwise in the zone, as Mayfly
always does.

**Fix.** None, since Mayfly's answer is the right one. The manual lists the difference.

**Test.** `OtherTypesTest.givesTheValueAndType` pins the answer.

**Cost.** A query that moves from Trino may change its numbers.
