# Dead files of a Spark stream, a Hive table or a Paimon table were counted

A tester, which was a model, found it while working on public reports of bugs in other readers.

## How it showed

A folder inside a stream's JSON output gave the rows of a failed try too. A transactional Hive table gave
its base and the deltas that the base replaces. From reading, the tester also suspected Paimon tables,
Hadoop's `b.csv._COPYING_`, and that a key which is limited to one prefix could read no Parquet. All were
real.

## Cause

`ManagedTables` looked for a log above the location only if a name ended in `.parquet`, and knew neither
Hive nor Paimon. It let a denied listing fail the job.

## Fix

It also looks above files named `part-*`, as a stream's are in every format. Hive's and Paimon's layouts
show in the keys themselves, so they are refused wherever the location points, with no request. Hive's
numbers must have seven digits, so that `base_20270104/` stays a plain folder. A folder above the
location that may not be listed counts as having no log. A name that ends in `._COPYING_` is left out, as
`_temporary/` is.

A tester of the clients, also a model, later read an Iceberg table as `t/d*/*.parquet`. Its `metadata/` was
looked for only if the location spelled out `data`. The keys of the files now decide that.

## Test

`ManagedTablesTest`.

## Cost

Three more listings for each level of the location, sent at once, for a table of `part-*` text files.
