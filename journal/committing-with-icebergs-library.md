# Committing with Iceberg's library

The commit stage runs iceberg-core in a worker of 2 GB and one core. The limit for taking the library at all was about 3 s, and no Hadoop.

## What it costs

A real worker process with its start-up cache, held to one core of a busy machine, committed one file over loopback.

| | Time |
|---|---|
| The first commit, in 8 processes | 0.75 to 0.94 s |
| The next seven in each | 29 to 98 ms, and usually 55 |

## Workers that don't commit

The first guess was that a class which is never loaded costs nothing. But the JVM opens every JAR on its class path as it starts.
These are a worker's processor times until it had dialled, in alternating runs. The machine's load differed between the rows.

| The library's JARs | Runs | Least, and median | The same with no tables at all |
|---|---|---|---|
| On the class path: 44 open files | 41 | 160 and 182 ms | 152 and 170 ms |
| **Beside it, behind a loader of their own: 31** | 31 | 154 and 192 ms | 156 and 192 ms |

Training the start-up cache with a commit was not tried, since every worker loads all that the cache holds. Writers have their own partition
transforms for the same reason, and pyiceberg computes each partition again in a test. `TableWorkerIT` watches which classes are loaded.

## What the library is not trusted with

Its `commit` retries, and then deletes what it takes for its own garbage. Here it commits to a table in memory, which never fails, through
storage that ignores deletes. What a table gains is read back from the new snapshot. The scheduler's seal is the only commit.

Its checks for conflicts must each be asked for, and take one filter. `Conflicts` has one rule instead: no commit since the planning may have
changed the set of files that the statement reads or replaces. The reads come from the plan as it was written. The first design took them from the
rewritten plan, where `count(*)` has become a constant, so `INSERT INTO t SELECT count(*) FROM t` would have passed for a blind append.

## Pruning

Iceberg's filters compare a column with a constant of its own type. Queries compare `CAST(time AS DATE)`, `year(time)`, or an integer with 2.5. A
rule for each pair would repeat the engine's rounding. `OrderedTerm` bisects the column's range with the engine's own evaluator, in at most 128
evaluations. A filter may only ever pass too much, so the filter of a condition's opposite also says which files a `DELETE` can drop unread.
