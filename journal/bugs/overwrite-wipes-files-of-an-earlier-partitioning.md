# INSERT OVERWRITE of one day deleted every day once the partitioning was removed

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was tables.

**How it showed.** After `SET PROPERTIES partitioning = ARRAY[]`, a nightly overwrite of one day left only that day.

**Cause.** With no partitioning, the statement became the replacement of all rows, and only the other kind of overwrite
looked for files of an earlier partitioning.

**Fix.** `Removals` looks for them in both kinds. Such files are accepted only if the statement names columns, and their
partitioning has each of them too.

**Test.** `ExactWritesTest.anOverwriteIsRefusedBesideFilesThatItCannotTellApart`.
`ChangesTest.anOverwriteReplacesWholePartitions` had asserted the loss as right, and now asserts the refusal.

**Cost.** To replace all of such a table on purpose takes `DELETE` and `INSERT`, or an `optimize` first.
