# Planning a `MERGE` took time in its columns times the square of its clauses

**Found by** a tester of the engine, a model, with [another bug](merge-of-a-wide-table-runs-out-of-memory.md).

**How it showed.** A `MERGE` of 100 rows with 30 columns and 30 clauses took 60 s on four cores, nearly all of it before its job began.

**Cause.** A `MERGE` is written as a query. Each of its values is guarded by the number of the clause that applies, and each guard repeated the conditions of all clauses.

**Fix.** The query states that number once, as a `SharedValue`. The translator computes it in a projection below the values, which read it as a column. The same statement now takes 4.9 s, against 3.6 s with two clauses and 6.8 s with 60.

| Other option | Why it was not built |
|---|---|
| A query around the one that finds the number | It hides the names of the source and the table, which the values use |
| `UNNEST` of an array of that number | It adds a join to every `MERGE`, and a subquery in a condition would have to work there |
| One `ROW` of values for each clause | It still repeats the conditions for each clause, and a bare `NULL` would take a type inside the row |

**Test.** `ChangeQueriesTest` counts the characters of the query and the parts of its plan. Before the fix, twice the clauses took 3.8 times the characters. `RowChangesTest` compares a `MERGE` that has subqueries in its conditions and values with DuckDB's.

**Cost.** None that was measured.
