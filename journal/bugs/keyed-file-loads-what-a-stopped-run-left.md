# A keyed file loaded a stopped run's rows, or another day's renamed table

**Found by.** The model that made the first fixes of 0.6.0, which listed it as a known issue.

**How it showed.** Day 4 stopped after its insert, and day 5 loaded both days before it emptied the table. A file that renamed its
day to the staging name loaded the next day's table when it was retried.

**Cause.** The check looked only at commits after the file's first write, and no commit says which table a rename moved.

**Fix.** The renamed table is refused. A first refusal of leftovers was
[undone](../what-a-keyed-file-may-read.md#a-rule-that-was-undone), because it stopped sound files, and a tester, a model, showed that it missed a file that
cleans its rows. Now the writer [marks them](../what-a-keyed-file-may-read.md#staged-rows). The mark at first also stopped a file that only leaves a row while it runs, so it is now set only if the file reads that table. A tester of the mark, a model, showed that it was lost if the file replaced its table with a copy, and missed by a file that reads more than it deletes. Both now count.

A file's own expiry also hid another's overwrite. The check counted a version for a change of columns that had found nothing to do. It now counts
only statements that always make one.

**Test.** In `KeyedFilesTest`, `aRetryDoesNotLoadATableThatAnotherDayHasRenamedToItsName`,
`aFileThatEmptiesItsTableAfterwardsDoesNotLoadWhatAStoppedRunLeft` and `aFilesOwnExpiryDoesNotHideAnothersCommit`. Each was seen to fail without its fix.

Rows were also not marked if the file deleted them by a subquery or renamed their table. A tester of tables, a model, added a run id that is too long for a data file's bounds, and a table that is emptied by a query with no rows.
[All are marked now](../what-a-keyed-file-may-read.md#rows-that-a-file-may-leave). They are cases of `aFileThatEmptiesItsTableAfterwardsDoesNotLoadWhatAStoppedRunLeft`, of which the subquery and the rename were seen to fail without the fix, and
`aRunWhoseIdIsLongStopsOnlyAFileThatWouldLoadItsRows`.

**Still open.** Rows that a `DELETE` only may remove are not marked in a table that already has rows, since a cleaning of facts is the same request. A file is refused at its `CREATE TABLE IF NOT EXISTS`, so that it can
make the table again, but one that overlaps another has spent that key, and needs the table made by hand. `aFileThatOverlapsAnotherGoesOnOnceThatHasDroppedItsTable` is marked as expected to fail.

A tester, a model, found that a file which inserts into its staging table again after the `DELETE` marks nothing, so the next day loads a stopped run's rows. `Staging.lastDeletes` counts only the deletes after the last insert, since rows may come back by way of a copy.
No fix was tried. `OpenRetryBugsTest.aFileThatFillsItsStageAgainDoesNotLoadWhatAStoppedRunLeft` is marked as expected to fail.

**Cost.** Of four days that were sent at once into an empty table, and that each read all of it and cleaned it by a subquery, three were refused, and went on when sent again. Before the mark, three were refused for good.
All four committed if the table had rows, or if each read only its day. After a rename, a file goes on only for a user who can still read that job. Days that stage in the same rows wait for a stopped one. The mark needs level 6, and is lost if
someone compacts or rewrites those rows, or expires their snapshot.

**In 0.7.0.** [A keyed file is one transaction](../a-file-is-one-transaction.md), so a stopped run leaves no rows, and every case above is fixed. The marks on snapshots have gone.
