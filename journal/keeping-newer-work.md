# Keeping newer work

This describes 0.6.0. Since 0.7.0, [a keyed file is one transaction](a-file-is-one-transaction.md).

## The problem

The leader refused a resume that would undo newer work, by comparing the failed plan's writes with the catalog. That missed writes which
only the new plan had, everything after the heir's reservation, and changes of rows. A try after a conflict could also put an older
clock's rows over a newer one's.

## Where to check

| Option | Why it lost or won |
|---|---|
| In the leader, for every try | It drops the failed plan when the heir starts, so this needs a new field in the log. It parses no Iceberg, so it could only refuse a whole table |
| In planning alone | An `INSERT OVERWRITE` with no `PARTITION` does not know its partitions until its rows are written |
| In planning for names, and in the commit stage for rows | Chosen. Each plan notes the id and version under each name that it writes, in its recipe |

A wrong guess was that a `CREATE OR REPLACE` conflicts with an insert into the table that it replaces. It does so only if it reads that
table, so a resumed one now declares that read.

The leader's check stays, for programs that call `Submission.resuming` and for jobs that 0.5.0 left, which have no notes.

## Which clock

A refresh means "the query's rows now", so each try reads the clock anew. The conflict's time would not do, since a detached refresh may
be tried hours later. It reads the clock only after the view's head. That also covers a refresh at the end of a long file, which meets
no conflict at all.

For an overwrite, a new clock would silently load another day or hour, and the old one would undo newer rows. Those are two intentions
behind one request, so it is refused. A statement that reads its own table, as `UPDATE` and `MERGE` do, works on the rows that it finds,
and keeps its clock and its tries. Refusing those too [stopped ordinary upserts](bugs/upsert-that-stamps-its-rows-is-not-tried-again.md).

A `DELETE` and an `INSERT` in one transaction read their table, but the `INSERT` has not seen the rows. They are compiled under both clocks, and are tried again only if the two plans differ in
nothing but constant columns. Comparing only their filters would have missed `count(*) FILTER (WHERE seen <= now())`.

## Retries under a key

A new send of a failed key is checked against the notes of the first try that failed for good. A send that arrives between two tries after a conflict is not, since
its statement is still open and would commit anyway.

At first the client read those notes from its own last job of the same statement. That missed colleagues, mended statements and tries with no job, each of which
would have needed a case of its own. Now every try leaves one word, in its source's heading or in a closing, and the leader merges the words of a key.

| Where the baseline comes from | Why it lost or won |
|---|---|
| The failed job's recipe | A colleague may not read it, and it holds the parameters of the whole file |
| The failed try's clock, against snapshots' times | Two machines' clocks, and a view or an empty table has no snapshot |
| Ids and versions by the hash of each name, in the heading | Chosen. The leader gives a colleague only those of tables that both may change |

| Newer rows that a retry may replace | Why it lost or won |
|---|---|
| None, as for a resume | It stops `CREATE OR REPLACE TABLE t AS SELECT … FROM t UNION ALL …`, which loses nothing |
| All of a table that it reads | Day 4, computed from day 3, replaced day 4's newer rows |
| Those that flow into its result, by lineage | An upsert by a full join and a day that is found by a join differ only in what the user meant |
| The partitions that its scans surely cover | Chosen. `DELETE` and `UPDATE` may change what they read too |
| All of a table that its file reads later | A summary with a check after it looks the same as a staging table |
| Those that its file later deletes | Chosen. They would go anyway, so the file has declared them |

None was timed. `mayfly wait` uses the same rule for a gateway's statement, once its client has had 30 s to ask. Such a client has been killed, and its task has
often been run again. A detached statement is not checked, since its sender means to wait.

## Joins that choose partitions

A scan with no condition on the partitions counted as reading them all, so `JOIN t ON t.day = r.day - 1` let day 4 replace its own newer rows.

| Option | Why it lost or won |
|---|---|
| No scan under a join counts | It refuses every upsert |
| No scan counts if a join names a partition column | It refuses `WHERE day IN (SELECT day FROM new)`, the usual way to merge into the touched partitions |
| Follow the scan to the result. Such a column must come out in it, or one that the join makes equal | Chosen. Each partition is then written from its own rows |

A scan also does not count if none of its values reaches the result, as under `WHERE false`, `LIMIT 0` or on the right of `NOT IN`, or if an anti-join drops whole partitions.
A condition on other columns still counts as the statement's own choice among the rows that it finds, as that of a `DELETE` is.

## The later statements of a file

A failed statement also notes the tables that later ones replace, and its retry hands those notes on.

| Which tables | Why it lost or won |
|---|---|
| All | It refuses each backfill halfway, at the summary that it rebuilds from current rows |
| The partitioned ones | Built first. It let `CREATE OR REPLACE TABLE latest` put an older day there, and refused a summary by month |
| Those whose rows the text ties to this run | Chosen. `RunResults` has the rule |

A whole table from which a later change takes rows is left out, or a backfill would stop at every scratch table that it leaves filled.

Some sends can't note a version: one that is denied a look, one that is killed between two statements, and one with more tables than a closing has room for. Each has a time by the
leader's clock, which is that of its closing or of its last commit, and the retry finds the version from the snapshots' times.

Writing the notes before every plan was weighed, for a command that is killed while it plans. It would cost each keyed statement a record and a place in the history, and two sends that
merely overlap would look like a failure and its retry. It was not built.
