# Four kinds of sound Iceberg table were refused

**Found by** a tester of other engines' tables, a model, after public reports.

| How it showed | Cause | Fix |
|---|---|---|
| A table that was moved to a shorter path had a "cut off" manifest | `rewrite_table_path` leaves the old length in the list | A manifest that is shorter than listed counts if it has as many entries as listed |
| One that was moved to a longer path had a "cut off" delete file | It leaves the old size in the manifest too, and the footer was looked for there | Planning looks up the sizes of the 16 oldest files of position deletes, and of all if one differs. Looking up all would cost every scan a request for each |
| `total-data-files` was more than the list had | DuckDB counted delete files in it | Such a total counts as missing if the delete files explain it, so the folder is searched for lost manifests |
| An adopted INT96 time had nanoseconds, and the error advised an option that such a table refuses | Iceberg's type has microseconds, and Mayfly drops no digit unasked | The table's type asks for it, so times are cut. Decimals are still not rounded |

**Test.** `ReworkedOutsideTablesTest`, which also cuts a delete file and raises a total.

**Cost.** A scan that has position deletes in Parquet waits for one more round of requests while it is planned.
