# A struct's field with only nulls changed other files' values

**Found by** a tester of the fixes for readers, a model. No release had it.

**How it showed.** One Parquet file had only nulls in a field, typed INT32. The other files' `5.0` then read as `5`. With TIMESTAMP, their dates gained a time of day.

**Cause.** `NestedShape` makes files [spell a value alike](struct-field-case-drift.md), and counted each file's type. A writer that sees only nulls falls back on some type.

**Fix.** A leaf does not count if its statistics say that it has only nulls, or if the file has no rows. That is the rule by which a table's own columns get their types.
Its name still counts.

**Files with no statistics.** Their footers can't say, so at first their types still counted. Now `StoredValues` reads such a leaf's pages up to its first value.
A table that lists no columns had the same fault: a DOUBLE of only nulls made other files' BIGINT a DOUBLE, and a VARCHAR got the table refused. It uses the same check.

| Option | Why not |
|---|---|
| Count such a type always, or never | The first is this bug. With the second, `5` and `5.0` make two groups again |
| Guess from the chunk's size | A run of one value is as short as a run of nulls, and lists of nulls can be long |
| Trust a count of nulls below the count of entries | Writers differ on whether an empty list is a null. Only a stated maximum is taken as proof of a value |
| Read the pages of every leaf that has no statistics | A page for each field, even in a table whose files all agree |
| Read them only where the type would change another file's spelling | Chosen |

**Cost.** None where files agree on a field's type, or have statistics. Otherwise planning reads footers again, and the field's pages, until some file shows a value.
At worst, that is a request for each file's footer and one for each row group of the field. A table that lists no columns reads its 16 footers twice if they disagree.

**Test.** `DriftingFilesTest.aFieldOfOnlyNullsDoesNotChangeOtherFiles` and `oneValueInFilesWithNoStatisticsMakesTheirTypeCount`, and
`TableColumnsTest.aColumnOfOnlyNullsGivesNoTypeEvenWithNoStatistics`.
