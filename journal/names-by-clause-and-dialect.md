# One lookup for names, by clause and dialect

**Problem.** `GROUP BY`, `HAVING` with `QUALIFY`, and `ORDER BY` each had their own code for a name that is both a column and an alias, and none asked for the dialect. That gave wrong rows
in [`HAVING`](bugs/having-reads-an-alias-for-the-column.md) and in [`ORDER BY`](bugs/order-by-reads-names-in-the-wrong-scope.md). Of 29 queries written to probe this, all of which Trino 434
answers, 0.5.0 got 5 right. It gave wrong rows for 16 and refused 8.

**Choice.** `SelectNames.sources` lists, for each clause, the order in which a name is tried as a column, an alias and an outer column. Subqueries ask the same lookup. All 29 now agree.

| Option | Why not |
|---|---|
| No aliases in Trino's `GROUP BY` and `HAVING`, as in Trino | Queries and views that followed 0.5.0's manual would fail. With aliases last, they serve only where Trino has no answer |
| Trino's `HAVING` in both dialects | The default dialect is documented and tested to agree with DuckDB, which prefers the alias even inside a repeated key |
| Refuse a subquery of `ORDER BY` that names both | The query is sound, and Trino answers it |
| Copy the item's expression into the subquery | An aggregate or a window would then read the subquery's rows |

Those were rejected by reasoning, and not built. In place of the copy, the subquery gets an `OuterValue`, which Calcite takes for a constant and the conversion turns into a parameter.
The same node lets a subquery that groups read an outer column beside its aggregates, which had been refused.

**Wrong guesses.** The first form read only columns inside an aggregate, and an older test showed that `ORDER BY max(alias)` must go on working. Three more probes were expected to pass in
Trino, which refuses them: `ROLLUP` of an expression, `GROUP BY` of an outer column, and `SELECT id, id ... ORDER BY id`.
