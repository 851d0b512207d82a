# A filter missed rows whose bounds were of another type or unit

**Found by** a tester of other engines' tables, a model, after public reports.

**How it showed.** Spark replaced a table, and a `BIGINT` became a `DOUBLE` under the same field id. `amount > 1000` on the earlier snapshot gave no rows. In another table,
`add_files` had adopted times in milliseconds, and a filter on them gave no rows. A third was refused because a column had been a `DATE` before a replace.

**Cause.** A manifest's bounds are bytes with no type. Mayfly had the library read them by today's schema, and believed their unit.

**Fix.** The library now reads filters, partitions and bounds by the schema that the query reads. `OutsideFields` follows the snapshot's ancestors to learn under which schemas its files
can have been written, and a column that had another type in one of them prunes nothing. That covers a roll-back past a replace. For units, see below.

| For bounds in another unit | Verdict |
|---|---|
| Read each footer while planning | Exact, but it costs a request for each file that pruning was meant to save |
| Prune nothing by time in a table that has adopted files | Such tables are mostly large, and mostly filtered by time |
| Rewrite each manifest in memory, without the suspect bounds | It decodes and encodes every manifest once more. It would also guard the library's choice of equality deletes |
| Also take the files whose bounds lie where another unit would put them | Chosen. It is one more clause of the filter, and only in tables with a name mapping. None of the others was built |

**Test.** `ReworkedOutsideTablesTest`, and in `OddOutsideTablesTest`, `aFilterFindsAdoptedTimesWhoseBoundsAreInAnotherUnit` and `aPartitionedSnapshotIsReadAfterAReplaceHasChangedItsType`.

**Cost.** In a table with a name mapping, a file that holds a time of 1968 to 1978, or a marker such as 9999-12-31, is not pruned by that column.

**What is left.** Nanoseconds that all lie within four months of 1970's start can't be told from microseconds. The library still believes an adopted file's bounds when it chooses the equality deletes that apply to it.
