# Checking the first redesigns

This covers the first working versions of [the end of a stage](one-decision-for-the-end.md), [the commit](a-round-of-commits.md), [the transaction](a-file-is-one-transaction.md)
and [users in the log](users-in-the-log.md), taken together. No fleet has run them.

## Against 0.6.0 on one machine

```sh
MAYFLY_BENCH_TLS=false ./mayfly bench full-size --workers 16 --size 30.5GB --file-size 1.9GB --nights 2 --seed 5
```

abe9fb55 and 07f8cec8 ran alternately on a quiet machine of 32 cores, each with its own benchmark and front. Every answer was exact. The seed drew only duplicates, so these runs say nothing of lost workers.

| Seconds from the launch | Limit | 0.6.0 | Now |
|---|---|---|---|
| The plain query | 24.4 | 30.8, 29.6, 29.7 | 30.1, 30.6, 29.7 |
| The first night, into a view | 24.4 | 31.5, 31.3, 30.4 | 31.5, 31.6, 30.9 |
| The next night | 3.5 | 11.1, 10.9, 10.8 | 10.5, 9.9, 9.8 |

So a small fleet's scan has gained nothing, and the goal of 28 s is missed. [The cold worker's account](the-cold-workers-account.md) says where those seconds go. A file of one statement is no slower for being a transaction.

## What testers found

Two testers, both models that had written none of the code, read it and ran real processes for about an hour.

| Find | State |
|---|---|
| A worker that paused while its result waited for a key's look stopped the leader, or hung another job | Fixed |
| An overwrite of an empty partition counted as a load, so a day was doubled | Fixed |
| A retry replaced newer rows after a lost log, when it was sent once more after a refusal, or by dropping a column | All three fixed |
| After a failure in planning, only two of a file's names were guarded | Fixed, but for names that the first send did not write |
| A plain `CREATE` under a temporary table's name stored nothing, and `$snapshots` showed a private id | Both are refused |
| `--retry` missed late input that was joined to a temporary table | Fixed, but not for a table that the file drops |
| Phases saw different plain files, and the first fix of that showed half of a put | Fixed. No tester has tried the second fix |
| A lost private object fails the job, and can fail its retries | Open |
| A role that one file creates, grants to and drops leaves its grant | Open |

Five of the finds were in the one guard for retries, which is the part of the transaction that still infers.

Their loads gave no wrong row: 414 confirmed writes of transactions under 35 faults of nodes, 42 skewed jobs against DuckDB, 13 restores under keyed load, and the upgrade from the real 0.6.0 and back.
**None of their jobs started an early merge,** and none used TLS, killed a gateway or ran dbt.

## Tests that a second reader found weaker

| Test | How |
|---|---|
| `StragglerTest`, a worker that waits for the store | Its bound rose from 4 s to 6 s, since such a wait is now given longer |
| `RequestBudgetTest` | Reads are counted exactly, and so lower, against the same limit. The case of a busy cluster no longer has the default request rates |
| `UpgradeTest` | At level 6 a removed user's name is no longer guarded. A spent file with a refresh in its middle is expected to be refused, so six of its keys are no longer repeated |
| `BusyRestoresTest` | It runs at level 7, so the old path of commits has less cover |
| `DriftingFilesTest` | Four marked bugs became the format's stated rules, with no change of behaviour |
| `NewerWorkTest`, `ScriptsTest` | One case checks only its first refusal, and former refusals now end in `ROLLBACK`, so their effects are unchecked |
| The table checker | It sends no transaction whose `INSERT` reads a table to which it only appends. The doubled day lay in just that exception |

The simulator has neither phases nor users.

## Leads

These came from reading, and were followed up later.

| Lead | Outcome |
|---|---|
| A repeat whose key has left the history opens its stages before its look ends, so a spending cap could fail it | Shown by `KeyLookupTest`, and fixed |
| A job whose key's look is stuck keeps its table's turn to commit | Shown by `KeyLookupTest`, and fixed. It is passed over after 2 s |
| 0.6.0's `accept-loss` would pass over a round of more than 1 MiB without a word | True by its code, and not run. Rounds now hold 768 KiB, so it takes one larger commit that is not yet filed, and an old release on a bucket whose level was raised |
| A backup that copies a live bucket object by object can miss a commit whose round is tidied meanwhile | Dismissed by reading. Such a commit was filed during the backup, which can miss any commit of that time. The later markers name it or a later one, so the rebuild objects. The guide has the store stopped |
| A scheduler with neither `users` nor `users-known` did not start, on an early commit | Dismissed. One of three was started so, and came up |
