# A retried load passed for a summary, and replaced newer rows

**Found by.** A tester of the last changes to retries, a model that wrote none of the code, before the cause was released.

**How it showed.** A keyed file failed at its first statement, someone added a row to its day, and the retry removed that row. One file loaded a declared table, or `VALUES`, joined to a dimension that it had changed.
Another loaded from a staging table that it cleared by `day < $day + 1`.

**Cause.** The [exception for summaries](late-day-cannot-rebuild-its-summary.md) saw only sources that are in the catalog, and took a `DELETE` for a retention by its operators.

**Fix.** A summary is one `SELECT` with no declared table, `VALUES` or `UNNEST`. The rule for retentions is undone: any later `DELETE`, `UPDATE` or `MERGE` of a table may clear staged rows.
A tighter test of the `DELETE`'s words was weighed and dropped, since a wrong guess loses rows.

**Test.** Three cases of `NewerWorkTest.aRetriedFileKeepsANewerPartitionThatALaterStatementReplaces`. The tester's scripts showed the bug without the fix.

**Cost.** More sound late days [are refused](late-day-cannot-rebuild-its-summary.md) at their summary, and need a new key for the rest of their file.
