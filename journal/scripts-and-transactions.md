# Scripts and transactions

This describes 0.6.0. Since 0.7.0, [a keyed file is one transaction](a-file-is-one-transaction.md).

Deleting one user from a fact table and its dimension took 18 commands on 0.4.0, and a reader could see one changed without the other. The seal
could already swap several heads. The planner could make only one result.

## One job

| Option | Verdict |
|---|---|
| A union of all statements' rows, with a column that names the table | Not built. Every row would carry every table's columns, and a union is an exchange |
| Plan each statement alone, and join the lists of stages | Not built. A stage that plans later ones must be the last, and stages' numbers are inside their code |
| **A round of planning compiles several plans in turn** | Chosen. Later rounds needed only to know that a writer's segments are no exchange |

A statement that pauses to measure holds back those after it. Each statement gets only its best way, so a transaction that outgrows 256 stages is refused.

Every statement reads the tables as they were before the transaction. That equals running them in turn only if none reads what an earlier one wrote, so that is
refused, through views too. A blind append can't tell, which allows `DELETE` and then `INSERT`. The reads of all statements count in each table that is written:
otherwise two transactions that each count `a` into `b`, and append to `a`, would both commit.

## Keys of a file

The first idea was `K#1`, `K#2`. But a file of one statement has the key `K`. Adding a second statement and sending it again would then have run the first
twice, so the first keeps `K`. Each statement's hash covers only itself and the declarations before it, so the one that failed can be mended.

## Tries after `--detach`

| Option | Verdict |
|---|---|
| The scheduler or a worker plans again | Not built. It needs Calcite and the catalog on workers, and a job whose reads change |
| The command leaves a process behind | Not built. It dies with its container, and nobody is told |
| **Whoever waits plans again** | Chosen, as on the gateway. The next try's submit key is made from the last job's id, so all waiters get one job |

The options and the clock stand in the first line of the job's source. As a comment, that line would have come along when a user copied a statement from its page, and
a try that the command had already repeated would have been repeated again. So it is no SQL. The cost is that a statement that nobody waits for has one try.

## What a MERGE has read

A `MERGE` on `t.id = s.id` has no constant, so it conflicted with every write. Its job now also takes the least and greatest of each key, from a source that is
computed once, and sends them to the commit as one more row. All the keys would be exact, but would double the rows that are exchanged and need reading in the commit's one step.

## A month

`PipelineTest` has one file for each step, and DuckDB runs the same text. Thirty nights of 5,000 events ran with `--faults 5%`, with one of three schedulers killed every 48 s, and with steps sent twice at once and
again later. That made 321 commits, and 73 jobs that ended as repeats. Only 3 attempts were lost. The rows were DuckDB's, and Spark read the same 157,193.

The first such run differed in 167 rows of the dimension. DuckDB's `MERGE` had ended some rows and added no successor, while Mayfly's had no gap. With its source stored first, DuckDB agrees.

Shortly before the release the month ran again, with workers' lives of 30 s and the leader killed seven times. It had the same commits, repeats and rows, in Spark
too. Of 1,176 attempts 5 were lost and none had a checkpoint, so the month tests commits and keys far more than it tests resuming.
