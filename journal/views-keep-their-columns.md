# A stored view keeps its columns when a rule is mended

**Problem.** A view is compiled from its text at each use, and is refused as stale if that gives other columns than were stored. Two fixes change a query's columns in Trino's dialect:
[`t.*` after `USING`](bugs/star-of-a-table-keeps-the-using-column.md) and [the case of a row's fields](bugs/row-fields-keep-their-capitals.md). Views of 0.5.0 would have stopped opening.

| Option | Verdict |
|---|---|
| Tell users to replace those views | What users stored must open whole |
| Store the release with each view | Nothing new may be stored until the cluster's level is raised, so a view made before that would be misread |
| Cast the new result to the stored columns | It can rename a field, but can't bring a column back |
| If today's rules don't give the stored columns, try those of 0.5 | Chosen, and the only one that was built |

The stored columns say which `Edition` made a view, so nothing is guessed. If neither gives them, the view is refused as before, with today's error. Only such a view is compiled twice.
A view whose columns are the same under both gets today's rows, which are Trino's. `TrinoDialectTest.aStoredViewKeepsTheColumnsThatItsReleaseGaveIt` has both editions.
