# A struct's field with only nulls changed other files' values

**Found by** a tester of the fixes for readers, a model. No release had it.

**How it showed.** One Parquet file had only nulls in a field, typed INT32. The other files' `5.0` then read as `5`. With TIMESTAMP, their dates gained a time of day.

**Cause.** `NestedShape` makes files [spell a value alike](struct-field-case-drift.md), and counted each file's type. A writer that sees only nulls falls back on some type.

**Fix.** A leaf does not count if its statistics say that it has only nulls, or if the file has no rows. That is the rule by which a table's own columns get their types.
Its name still counts.

**Still open.** The footer of a file with no statistics can't say, so its type counts, and `2.0` elsewhere reads as `2`. Telling would take reading its pages while planning.
`DriftingFilesTest.aFieldOfOnlyNullsWithNoStatisticsDoesNotChangeOtherFiles` is marked as expected to fail.

**Test.** `DriftingFilesTest.aFieldOfOnlyNullsDoesNotChangeOtherFiles`.
