# The retry of a failed replacement was refused after upkeep

**Found by** a tester of the fixes, a model that wrote none of the code. The bug was never released.

**How it showed.** A keyed `CREATE OR REPLACE TABLE` failed. After a comment, a compaction or an expiry, its retry was refused because
the table had "been written since".

**Cause.** The check compared versions in the catalog, which those statements raise too.

**Fix.** The retry runs if the table's snapshots show that its rows are those that the failed try found.

**Test.** `SoundRetriesTest.aFailedReplacementIsRetriedAfterUpkeep`, which was seen to fail without the fix.
`upkeepDoesNotHideThatRowsHaveChanged` guards the refusals.

**Cost.** Such a retry reads the table's history. It is still refused if an expiry has removed the proof.
