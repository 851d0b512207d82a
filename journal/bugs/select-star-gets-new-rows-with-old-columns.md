# `SELECT *` got one version's rows with another's columns

**Found by.** The tester of histories, a model that wrote none of the code.

**How it showed.** An output was replaced by a version with one more column, after a query had found its columns and before it listed
its files. The query gave the new rows without the new column.

**Cause.** The query was compiled with one listing and planned with another. Only the job's own output path was compared
again, and not even that if the query spelled it `s3://…`.

**Fix.** The query is compiled inside the planning, from [the same snapshot](../planning-from-one-state.md). The comparison by path is gone, and
with it the matter of spelling.

**Test.** `RacingPutsTest.aTablesColumnsAndRowsAreOfOneVersion` and `anOvertakenAppendKeepsNewColumnsHoweverItSpellsItsInput`, which both fail if the query is compiled only once.
`LocationsTest.anAppendNamesTheVersionThatItReadHoweverItSpellsItsTable` fails if the cluster's own bucket is taken for another. The tester's script waited for a third look
at the journal, which no longer comes, so it was replaced by one that replaces the output at each of the command's requests in turn.

**Cost.** A mistake in the SQL is reported only once a scheduler has answered.
