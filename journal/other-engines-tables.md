# Other engines' tables, and their way to ours

Mayfly refused every Iceberg table but its own, and no other engine could find the head of one of those. [The manual](../docs/reference/other-engines.md)
says what it does now. Options that have no figure were weighed, and not built.

## Where deletes are applied

| Option | For | Against |
|---|---|---|
| An anti-join in the plan | It spills, so it has no limit | Each row carries its path, position, partition and sequence number into a join, and a large one shuffles the table. Vectors still need a reader |
| Iceberg's own readers on workers | Least code | They need Hadoop, and have no position from which to resume |
| **A filter in the scan** | Cursors still count stored rows, so splits and checkpoints did not change | Keys must fit in memory, and a resumed task reads them again |

The library pairs data files with delete files while the statement is planned, and each file takes the result to its task. Workers use Mayfly's own reader.

An upserting writer adds an equality delete file with each commit, so a set for each file would cost a row hundreds of look-ups. The files of one
partition share one table, from a key to the last sequence number that deleted it. Files are scanned by partition, so the next one reuses that table.

## Where a catalog's secret lives

| Option | Why not |
|---|---|
| In an option, masked when shown | A statement is in its job's description, the stored definition and the client's own logs. Each place would need a mask |
| In an environment variable | Every gateway and command needs it. Whoever stores a table could also have a reader's variable sent to an address of their choice |
| **In an object of the bucket** | Chosen. Exactly the trusted users can read it, and every planner can |

The library's REST client was passed over. It needs Apache's HTTP client, lets a server's configuration replace the address, and quotes answers in errors.
Loading one table takes three calls.

## What the gateway's catalog gives

It copies a head's bytes into the answer after checking them, so the gateway's own process parses no Iceberg. It gives keys to nobody: trusted users have
theirs, and the gateway's may be stronger. Temporary keys for one table would need a prefix, but a table's files lie in its jobs' folders. Remote signing would
let other users read rows, and needs a look-up from a key to its table for every request. It is not built.

## What the tests found

Spark wrote the tables, and what it reads from each snapshot is the reference.

- **Folders gave values.** Spark's folders look like Hive's, and a task's file list derived a folder from each key. So `part=a+b` replaced the value `a b`,
  and the other columns were matched by name. The guess was that giving a file no folder when it is planned would be enough.
- **Avro reads a file that is cut off as a shorter one,** with no error. A manifest cut after its header lost its files silently. Now a manifest must have its listed
  length, and each file must end with its marker. A manifest list has no recorded length, so its counts must also reach the snapshot's totals of data files and of
  delete files. They were equal in all 28 snapshots of the fixture. A writer that overstates a total is refused too, and with one that gives none, a cut between two blocks is not seen.
- **A struct's default showed where the struct was null,** but only if the query took that field alone.
- **The reference was wrong once.** Spark kept rows that equality deletes named, in snapshots from before their key became a `bigint`. It did not once its cache
  of delete files was off, which fits keys that were cached as longs and compared with ints. The fixture is made with that cache off.

Spark also made 16 tables by random steps: inserts, updates, deletes of every kind, dropped and widened columns, new partitionings and format upgrades. All 491 filtered and
unfiltered queries of their 129 states agreed.
