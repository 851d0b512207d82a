# A gateway that holds nothing

## The problem

In 0.4.0 each analyst needed Linux, a JDK and keys that can delete the whole bucket, and no SQL tool could connect. A model that tried it
as a data engineer ranked that third among its reasons not to adopt it. Planning has to move into the cluster, but not into the scheduler,
which loads no SQL compiler and must not be stopped by a query that plans for minutes.

Trino's client protocol was chosen over PostgreSQL's and Flight SQL. It polls over HTTP, which suits long jobs and a change of leader, and the
drivers exist. PostgreSQL's needs a lasting connection and `pg_catalog`, and Flight SQL's JDBC driver neither polls nor cancels.

The options below were weighed on paper, and only the chosen ones were built.

## Where a statement's state lives

| Option | |
|---|---|
| In the gateway's memory, as in Trino's coordinator | A killed gateway loses its statements, and a balancer needs sticky sessions |
| In the log, from the POST | A record for every `SET SESSION`, and drivers repeat the POST, so each copy would be a statement |
| In the bucket | A write and a read before every small query |
| **In the client's next URI** | Chosen. It costs nothing, except that a statement of over 2.5 KB goes to the bucket |

The URI is encrypted under a key that all gateways derive, and is bound to its user's name. Work starts at the first GET, under a submit key made
from the statement's id, so the log's rule for repeated submits gives one job. The URI also carries the time of the POST, so a GET that is replayed
after the history has forgotten the job is refused.

**A failure needs fencing too.** The first design reported a planner's error as it came. But two gateways can plan one statement at once: behind a
round-robin balancer they do whenever planning takes over a second. One can reach its time limit while the other submits, and the client is told
that an INSERT failed which then commits. So before it reports that a write has failed, a gateway reserves the submit key and cancels that
reservation, or finds the job that got there first and follows it. Cancelling uses the same step, and so works from any gateway. The price is a
cancelled job among the history's small queries for each refused write.

**So does a success that did nothing.** `DROP TABLE IF EXISTS` of a missing table was answered with no job. A test repeated its first GET after the table had been
created, and the table was dropped. An empty commit would have fenced it, but leaves a copy in the bucket for good. The same cancelled reservation is used instead. Its request's
hash says that there was nothing to do, so that a repeat succeeds too.

## Limits on planning

Java can't stop a thread or cap its heap, and Calcite does not look at interrupts. So each statement is planned in one of a few child processes, which
is killed at a limit. A busy one held 310 MB and its spare 120 MB. They start at the first statement, so that `up` pays only for a small HTTP server.
There is no queue to bound: a statement that finds no planner is answered `QUEUED`, and waits with its client.

## Results

A query publishes as any job does, at a path that is used once, so it needs no tombstone. Any gateway deletes it after an hour. Such a path skips the
scheduler's look at its neighbours, which would have listed every unexpired result for each query.

The rows are JSON Lines. Parquet is smaller, but a page must start at any row with no state, and in lines that is one byte offset, checked by the
manifest's checksum of each MiB. The columns are stored as `0:name`, so names may repeat and the manifest alone describes the result.

## Queries that nobody waits for

No gateway can know that nobody polls another, but every poll ends at the leader. So the leader counts silent rounds for each running query, and cancels it through the log.
A new leader starts from zero. A lease in the log would have cost a record for each renewal. Writes are left to run.

Small queries have a count of their own in the history. Forgetting each at its end was simpler, but a job must stay until its last zombie has been swept.

## Python

The package follows the protocol itself, in about 100 lines on `http.client`. Building on trino-python-client 0.333 was the first plan. Its source showed that it
repeats no request whose body was cut off, as by a killed gateway, and that it keeps only the first response's warnings, so bad records would go unreported.

`$name` parameters travel as session properties. Otherwise Python would need a lexer of SQL, as the command had for this.

SQLAlchemy failed at its first reflection, for want of `system.metadata.table_comments`. It also warns about an index that it makes from the columns of `$partitions`.

[The figures](the-gateways-figures.md) have an entry of their own.

## Wrong guesses

- That the drivers would send a password over loopback. Neither does. The next guess was JDBC's `extraHeaders`, which allows no space in a value, so
  `Bearer TOKEN` can't be sent. The gateway takes a bare token for that reason.
- That a driver's parameters are literals which Mayfly reads. JDBC writes `INTEGER '-2'`, which Calcite's grammar lacks, so those become casts. They are put in
  by tokens and in brackets, because `1-?` with `-2` would otherwise start a comment.
- That the fence could reserve with no id for its try. The scheduler then returned the abandoned job for ever, and a denied `CREATE SCHEMA` gave two minutes of 503.
- That bounding the pages being made bounds their memory. A page that its client does not read stays until the connection times out, so those have a budget too.
