# Questions about the catalog run in the caller's process

## The problem

Database browsers and dbt query `information_schema` and `system.jdbc` with filters, joins and `ORDER BY`. As jobs, each of those would wait for a worker
and take a place in the history.

## Options

Only the last was built.

| Option | |
|---|---|
| Recognize the clients' queries by their text | Breaks with each new client |
| An interpreter of plans over lists of rows | A second meaning for every join, aggregate and window |
| The test kit's runner | It brings the worker into the command, and is made to inject faults |
| **Plan as usual, and step the tasks over objects in memory** | `LocalRun` needs only a `TaskContext` with no checkpoints. The answers are the engine's own |

`SHOW` and `DESCRIBE` are read as such queries, so they have no code of their own for `LIKE` or for order.

## Reading few definitions

The log has a table's name but not its columns, so `information_schema.columns` costs one read for each table. A system table stays a scan until the query
is translated. Then the parts of the filter above it that name only the schema and the table are run on each entry's name, before its head is read. A filter that is
not directly above the scan, as after a join, narrows nothing. That is slower and still right.

## What went wrong

The first version copied a stage's code with a plain `ObjectInputStream`, and failed on every query, since stages write their records in parts. Passing the
result through Parquet also loads the Snappy library, whose use of `Unsafe` made the command print four lines of warnings until its script allowed that.
