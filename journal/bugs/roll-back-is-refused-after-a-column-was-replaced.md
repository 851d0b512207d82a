# A table could not be rolled back once a partition column had taken an earlier column's name

**Found by.** A tester of the fixes, a model that wrote none of the code. No release had it.

**How it showed.** The roll-back failed with "it would have two columns named day".

**Cause.** [A roll-back restores the old columns](roll-back-leaves-a-dropped-column-dropped.md), and keeps a later one
that partitions the table. That column and its partition field kept their names.

**Fix.** The old columns take their names back. The later column, and any partition field that is in the way, gains the
column's id.

**Test.** `HistoryTest.aRollBackTakesItsNamesBackFromLaterColumnsAndPartitionFields`.

**Cost.** None.
