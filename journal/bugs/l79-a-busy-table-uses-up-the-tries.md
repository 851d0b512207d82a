# A change of rows that others keep changing uses up its ten tries

**Found by.** A model that [checked the upkeep of tables](../checking-the-upkeep-of-tables.md).

**How it showed.** The statement fails with a conflict, and has no effect.

**Cause.** Nothing holds other writers back while a statement that has met a conflict is planned and run again.

**Fix.** None yet. Giving it the table's next turn would not do, since it would need the table from its planning to its
seal. That would stop all other writers for as long as its job runs or waits for workers.

**Test.** `ExactWritesTest.aChangeThatIsAlwaysOvertakenStillCommits`, which is marked as expected to fail.

**Cost.** None.
