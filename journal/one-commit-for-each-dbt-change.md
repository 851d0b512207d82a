# One commit for each of dbt's changes

dbt-trino makes four changes in two statements: a table with a contract, `delete+insert`, `microbatch` and a snapshot.
Each statement commits by itself, and a write goes on when its client is killed. So a failed run
[emptied a table](bugs/dbt-replace-with-a-contract-empties-the-table.md), and a repeated one
[doubled a batch](bugs/killed-dbt-run-doubles-a-batch.md). The earlier check had killed gateways and leaders, which the
driver rides out, but never dbt itself, and none of its models failed.

| Option | Verdict |
|---|---|
| Advise `rename`, and have a retry first cancel its user's jobs | A failure between `DELETE` and `INSERT` still leaves rows missing, and every workflow must remember the cancel |
| Have the gateway hold back a `DELETE` or an empty `CREATE OR REPLACE` that an `INSERT` may follow | It would guess, and report what has not committed |
| Keep a table's history through a replace | The rows could be rolled back, but readers would get an empty answer until then |
| Let the gateway take `BEGIN; ...; COMMIT` in one request | One mechanism for all but snapshots. It needs macros all the same, and opens transactions to users who are not trusted, for whom they have never been tested |
| An adapter of Mayfly's own | Another package to release, for about 150 lines of macros |
| `INSERT OVERWRITE` for a batch | Right only if the table is partitioned by exactly the batch |
| Macros that send one statement for each change | Chosen. None of the others was built |

The `MERGE` has two kinds of source row. One kind only matches and deletes: there is one for each distinct key, or one in
all for a batch. The other never matches, and is inserted. So keys may repeat, as `delete+insert` allows, and no row of
the table is matched twice. Since it reads its table, two of them are serializable. The killed run has no client to plan
it again, so it either commits first or has no effect.

A contract needed one addition to the SQL: declared columns in `CREATE TABLE AS`. Without that, a macro could cast the
columns, but a cast rounds where an `INSERT` refuses, and the table would lose `NOT NULL` for later increments.

## A project without the macros

The macros were only advice, so a project that lacked them could still lose rows. The gateway now refuses each write whose source is dbt's adapter, unless the macros have announced themselves.

| Option | Verdict |
|---|---|
| Refuse only the unsafe statements, such as a `DELETE` | A seed's first step is a plain `DROP TABLE`, and a missing `REVOKE` is no statement at all |
| A comment that the macros put in each statement | The adapter splits a hook at its semicolons, and only the first part would have it |
| A property in the profile | It would not show that the macros are there |
| The macros set a property of the session before each statement | Chosen. It covers hooks and seeds, and costs one more request, which starts no job |

A project with 0.6.0's macros was safe, and is now refused until it copies them again. dbt-trino could not be installed when this was made, so the one new line of the macros has not run in dbt itself.
Its statement is tested with Trino's Python client, which the adapter uses, and with JDBC.

CI can't install dbt-trino, so it has only the statements. `verify/examples/run` has dbt itself send them.
