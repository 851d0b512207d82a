# Trino's Python client, and so dbt, drop the warnings of a write

This is **open**. **Found by** the reviewer of the project's recorded bugs, a model that wrote none of the code.

**How it shows.** `cursor.warnings` is empty after a repeat, and after a write that left out bad records. Both are in `cursor.stats`, which dbt does not show. Such a write also keeps no
list of those records.

**Cause.** That client keeps only the warnings of the first response, which comes before anything is planned. A job's lists of bad records are swept unless a manifest names them.

**What could mend it.** None of these was built.

| Option | |
|---|---|
| Run the statement before the first response | A client that lost that response could neither follow the write nor cancel it |
| Look up the key before it | That takes a planner, which may not be free, so the warning would come only sometimes |
| Let the table own the lists | They quote rejected values, which no `DELETE` could erase |
| Keep the lists with the job's history, and put the count in the snapshot for a hook of dbt | This would do. It needs a new record, a route and a command |

**Test.** `test_trinos_client_has_the_warning_of_a_repeat` in the Python package is marked as expected to fail.
