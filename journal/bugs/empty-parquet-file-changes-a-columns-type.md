# A Parquet file with no rows changed the types of a table's columns

**Found by** a tester of the clients and a tester of the fixes, both models. 0.3.0 had the wrong types too, but read the durations.

**How it showed.** Pandas wrote a day with no rows, whose columns fell back on DOUBLE. In a table that lists no columns, `sum(qty / 2)` went from 3 to 3.5, and a join on
an id as text lost its row. A duration was refused, since the empty file counted seconds. An empty output did the same to a folder of outputs.

**Cause.** Pyarrow writes one row group of no rows, with no statistics, and such a chunk was taken to have values. An output was taken to be empty only if it had no file, but an empty one has one.
The test's empty output had none.

**Fix.** A row group with no rows has no values, and an output counts by its rows. A duration's unit now counts only if
[the pages show a value](null-field-changes-other-files-values.md), where the footer can't say.

A tester of that fix, also a model, showed a month with three days of rows, none of which was among the 16 sampled files. For a column with no value in the sample, `TableColumns` now reads on, the largest files first,
until one has a value. If those further files disagree, only a scan that reads the column refuses one; at first that refused every query. A nested column of an empty file no longer counts either, and no reader is opened for such a file's columns.

**Test.** `TableColumnsTest.aColumnWithNoValueInTheSampleGetsItsTypeFromAnotherFile`, `DriftingFilesTest.aRowGroupOfNoRowsDoesNotChangeOtherFiles`, `TableColumnsTest.anOutputWithNoRowsAddsItsColumnsButNoType`, and `DurationsTest.aFileOfOnlyNullsAgreesWithAnyEvenWithNoStatistics`.

**Cost.** A task makes one more request for each column of durations that it reads in a file with no statistics, or one for each row group up to the first value.
If a table lists no columns, and one that is not text is null in every file, planning reads every footer, 16 at once. For a column of text it reads only 16 more, since a file that disagrees is then refused by name.
