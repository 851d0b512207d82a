# A roll-back did not undo a DROP COLUMN

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was tables.

**How it showed.** The snapshot read as `(1, 7)`, and after a roll-back to it the table read as `(1)`. The guide says
that a roll-back undoes every later commit.

**Cause.** It moved only the current snapshot, as Iceberg's library and Trino do.

**Fix.** It also restores the snapshot's columns, by their ids. Refusing would have left a table with no way back after
any `ADD COLUMN`.

The old list of columns can't simply become the current one. Later snapshots can still be read, and the library decodes
their bounds and binds their filters by the current list. So a column stays as wide and as optional as it has become,
and a later column stays if a partitioning or the order names it.

**Test.** `HistoryTest.aRollBackBringsBackTheColumnsOfItsSnapshot`. `DefinitionsTest` had asserted the old behaviour.

**Cost.** A column that was added after the snapshot now goes, where Trino would keep it.
