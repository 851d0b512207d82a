# FOR TIMESTAMP AS OF showed half of a transaction

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was tables.

**How it showed.** A transaction moved a row to an archive. As of the archive's `committed_at`, the row was in both
tables.

**Cause.** Iceberg's library dated each snapshot as it made it, one table after another.

**Fix.** `JointCommit` picks one time for all its tables, and a roll-back is now one of its parts. [The time of a
commit](../the-time-of-a-commit.md) has the design.

**Test.** `HistoryTest.aCommitHasOneTimeInAllItsTables`, and
`ExactWritesTest.aRollBackCommitsWithTheRestOfItsTransaction`.

**Cost.** A commit stage reads all of its heads before it changes the first.
