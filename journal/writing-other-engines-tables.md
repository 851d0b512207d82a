# Writing other engines' tables

## The problem

Mayfly wrote only its own tables, and read another engine's only after a declaration for each. So a firm had to move all
of a table's writers at once. [Another entry](committing-to-another-catalog.md) says how a commit to another catalog
applies once. This one is about names, files and conflicts. No option here was timed, and each was chosen by reasoning.

## One committer

Mayfly's committer assumed four things that hold only for its own tables:

| It assumed | In a shared table | Now |
|---|---|---|
| A data file has at most one delete file, which names no other | Spark's may cover a partition, and Flink's compare keys | Others' delete files stay. Ours holds only the new positions, and a rewrite reads its file as a scan would |
| A compaction can be undone, so that a writer need not run again | Its old files may already have expired | It is a conflict, but only if it took a file whose rows we change. An overwrite removes the compacted files instead |
| Each snapshot's summary has the catalog's version | It has none | The sequence number stands for it, so a late retry still can't undo newer work |
| A file whose bounds all meet a `DELETE` can go unread | Its count of live rows is unknown, and its bounds may be in another unit | Every candidate is read |

The other option was the library's own validation, with a second committer. Each of its checks must be asked for and takes
one filter, and two committers would drift apart. So one small interface, `SharedStorage`, marks the four places.

Any delete file that arrives in a partition that we read is a conflict. Following the ones that name a single data file
would spare some retries on a table with no partitions. That is not built.

## Secrets and the command

Only gateways have a catalog's secret, but the command and Java programs plan for themselves. Handing every statement to a
gateway would have left out Java jobs, files of several statements and later tries. So such a client asks a gateway for a
table's metadata. The gateway compares the address with the log's, so only an administrator chooses where a secret goes.

## Grants and views

A request is judged on the narrowest entry around a name, before the catalog is asked. Only the answer shows the table's
UUID, and if that is new the request is judged again on the schema or the catalog.

My first plan had a view read through whichever entry is narrowest now. Then a grant on the table to anybody would have
closed the view to its readers, since the log knows the view only by the entries that it was made with. So a view, and a
refresh, keep to those.

## Creating a table

The catalog creates it, so the call can't be part of a commit. It is made in planning, which may run several times. The
table gets a property with a hash of the user and the statement. A planning that finds that on an empty table with no
owner takes it for its own, so sending the statement again finishes it. A failure can leave an empty table.

I first left the location to the catalog. Reports from Paimon, DuckDB and RisingWave show that Glue then refuses, so it is
now a new folder in the namespace's location. S3 Tables' namespaces have none, and it chooses its own.

## The checks

`beside_spark.py` has Spark 4.1.2 and Mayfly take turns at 8 tables: four partitionings with sort orders, in both write
modes. Spark also compacts, rewrites deletes and manifests, expires, and changes the partitioning. After each of 16 steps,
both engines' rows must equal those of a twin that only Spark has written. Then both add to the same counters at once,
while Spark compacts.

| Seed | Steps with equal rows | Racing updates that succeeded, Mayfly's and Spark's | Compactions | Lost or doubled |
|---|---|---|---|---|
| 1 | 128 of 128 | 120 of 120, and 14 of 120 | 64 | None |
| 2, with pauses | 128 of 128 | 80 of 80, and 35 of 80 | 43 | None |
| 3, with pauses, and manifests in Snappy | 128 of 128 | 80 of 80, and 55 of 80 | 55 | None |

The first race had no pauses, and Spark hardly won. It does not plan again after a conflict, while Mayfly does. So **a
busy Mayfly writer can starve Spark's updates of the same rows,** as a second Spark with a retry loop would.

Eleven rules were then broken on purpose, all at once, and the test that is meant for each failed.

## What a tester found

The tester was a model. All were fixed. The last two also concern what 0.6.0 had: external Iceberg tables, and its own tables.

| Find | Cause | Fix and test |
|---|---|---|
| The retry of an overwrite that had failed in planning undid Spark's roll-back, its fast-forward, or a table that was renamed into the name | I dated the first send against snapshots' own times, as for Mayfly's tables. None of those three makes a newer snapshot | The failure notes the table's UUID and sequence number. If it can't load the table, all rows count as newer. `AttachedWritesTest.aRetryOfASendThatFailedInPlanning…` |
| `ADD COLUMN` in a transaction failed, on Mayfly's own tables | I gave a record that workers read a method that names Iceberg's library, which they load only later | `TravellingClassesTest` checks every such signature |
| A `REVOKE` by a table's new name did nothing, and the grant returned with the old name | Entries go by name | It revokes on every entry with that UUID. `AttachedReadsTest.aRevokeFollowsARenamedTable` |
| Manifests in Snappy could be neither read nor written | Avro's codec needs a native library | Mayfly reads them with the Snappy that it has for Parquet, and writes its own in gzip |
| `--explain` of a `CREATE TABLE` created it | Planning creates it | It is refused. `AttachedWritesTest.anExplanationCreatesNoTable` |
| The `--retry` of a file returned its old output although an earlier statement's Iceberg input had changed | It compared only the log's entries and plain files | It compares those tables' versions too. `AttachedWritesTest.aRetriedFileNotices…` |
| A retry replaced rows that a roll-back had restored, once the undone snapshot had expired | It took the last surviving snapshot for the one that the first send saw | A shared table must still have that very snapshot, and an own table's log shows the roll-back. `NewerWorkTest.aRetryKeepsThemAlso…` |

## What was not done

`StatementFlow` and `StatementDriver` were to become one state machine. The leader already decides which try is due, and
both start and end tries through `Tries`. Nearly all the rest of `StatementFlow` settles repeated HTTP requests, which the
driver never meets, so they stay apart.

`clients/statements` went from 9,235 lines to about 8,270. That is no deletion: the 1,100 lines that list and describe
catalogs moved to `clients/catalogs`, where attached catalogs needed them.
