# Checking the promises of 0.7.0

The tester is a model that wrote none of the code. It had four cores for faults, and idle time for the scripts, on a machine whose load was 45 to 190.
The runs came before [and after](#after-the-last-fixes) the last fixes. None gave a wrong row or lost anything that had been confirmed. One fault test turned out to [test nothing](#chaos-merges-planned-no-merge).

## What is promised, and what checked it

| Promise | Checked by |
|---|---|
| The brief's five: exact output, all or nothing, fencing, durable jobs and safe resume | The chaos scenarios, and an earlier tester's checker of outputs |
| The brief's three failures: the storm, lifetimes and zombies | `bench storm` with 60 real workers, `chaos cutoffs` and `chaos zombies` |
| A resumed job has a new run's rows | The chaos scenarios and the table checker |
| A statement commits whole, writes are serializable, and a failed one has changed nothing | The table checker, and `chaos tables` |
| A keyed file is one transaction that reads its own writes, and commits once, even if its command is killed | The table checker, and the ledger below |
| A file is loaded once | The ledger |
| Declared upkeep changes no row, and takes no file from a reader | The ledger |
| An erasure leaves no delete file, and a refreshed view has its query's rows | The table checker |
| Rights bind a running statement. A removed user's token, or a replaced one, stops for good | The table checker and the ledger |
| A gateway's death loses no statement and runs none twice | The table checker and the ledger |
| A lost log or an old bucket stops the cluster | `chaos restores`, and both checkers |
| Jobs run through an upgrade | `chaos upgrade`, whose next release is made up |
| A commit to another catalog applies once | Nothing here. [Other testers](checking-catalogs-and-slow-machines.md) tried it |

The table checker has no TLS, MinIO, declared upkeep, changes of users or large queries. So the *ledger*, a throwaway checker, ran those together on `up --tls --faults 5%`.
Its keyed files of three dependent statements move money in a table with delete files, and record what they read. Every read must be a prefix of one serial order that explains all balances.
Other clients load files, insert, add and remove users, and compare six heavy forms of 800,000 skewed rows with DuckDB. Nodes are killed, paused and cut off meanwhile.

## Records under faults

| Run | Commit | Size | Result |
|---|---|---|---|
| The table checker, seed 7301, with `--old-bucket --lose-log` | cab11451 | 699 writes, 224 reads, 23 faults | Held. It caught 34 of 34 planted faults |
| The checker of outputs, seed 7401, with lost replies and snapshots | cab11451 | 3,763 events, 26 faults | Held. It caught 21 of 21 |
| The ledger, seed 7201 | cab11451 | 39 sends of files, 81 reads, 30 loads, 61 heavy queries, 105 jobs of upkeep, 8 faults | Held. It caught 8 of 8. Three more jobs of upkeep failed, and I did not look at why |
| The ledger on MinIO, seed 7203 | cab11451 | 31 sends, 51 reads, 15 loads, 41 heavy queries, 53 jobs of upkeep, 8 faults | Held. It caught 8 of 8 |
| `bench storm`, in its five default scenarios | cab11451 | 60 workers | Passed |
| Parquet with large row groups and uneven pages, read in pieces and written again, with no faults | 0cf9a97b | 7 queries of 1.5 million rows | The same rows as DuckDB's |

Ten of the thirteen chaos scenarios passed at a07406ac, with seeds 7101 to 7113. The three others ran on four cores that scripts or builds also used.

| Scenario | What failed | Why |
|---|---|---|
| `failover` | Five tasks restarted. Every promise was kept | The busy machine. After all schedulers were killed, no leader served for 18 s, and the workers gave their attempts up after 15 s |
| `slow` | A leader with a slow link handed over after 10.3 s, against a limit of 10 s. Every promise was kept | Probably the busy machine, at a load of 137 |
| `merges` | The run had no merge, and did not end | See below |

### `chaos merges` planned no merge

I first blamed the busy machine. But the scenario failed in the same way at cab11451, with no merge in 340 s, while 0.6.0 planned 95 in four minutes with the same seed and cores.
CI runs only `zombies`, so nothing had shown it.

The scenario's job relied on the old rule that the leader merges once a grant can list no more segments. The forecast now merges only where that repays. On the scenario's link of 40 Mbit/s, merging
twenty small segments costs more than the requests that it saves. My second wrong guess was that its twelve jobs left each other no slots. With `--store-reads 100` as the only change, merges began within half a minute.
A second model read that change and found it as strict, though the scenario no longer shows merges at the default rate. But one of its twelve races, a merge that ends its stage, stayed rare. The leader waits for an open merge
only if that spares the readers more time than it takes, and these merges take about 4 s. So the scenario now declares 10 reads a second. **That value has had only one run.**

| `--store-reads` | Seed | Merges that finished | That ended their stage | Result |
|---|---|---|---|---|
| 100 | 7103 | Over 100 | At least 1 | Passed |
| 100 | 7601 | 184 | 0 | Failed for want of that race. Every promise was kept |
| 30 | 7601 | 174 | 0 | The same |
| 10 | 7601 | 105 | 7 | Passed |

## The earlier testers' cases and scripts

All 91 cases of files and queries passed at a07406ac. Of 281 scripts of old bugs, 253 passed there as they are. The nodes had only the JVM's quick compiler, and each script had a network of its own.

| Scripts | Why they did not pass as they are | Then |
|---|---|---|
| `l60-new-user-inherits-a-names-rights`, `removed-user-keeps-access`, `tasks-planned-at-run-time-crash-the-schedulers` | **A replaced rule:** they edit `users`, and users are now in the log | They pass with `user remove` or `POST /v1/users`. `UsersTest` has the new rule, and `UsersFileTest` the file below level 7 |
| `l71-late-submit-reads-a-views-closed-rows`, `query-of-two-tables-sees-half-a-put`, `query-planned-on-old-disk-misses-files` | They delay the command's planning, and a gateway now plans for it | They pass with a profile that names no gateway. Later scripts of that kind got such a profile from the start |
| `wait-says-failed-while-the-command-commits` | It ran out of time on the busy machine | It passed at cab11451 |
| `ended-print-leaves-its-job-running` | It looks for a route that has since gained a query. So it can't run on 0.6.0 either | It passes once mended, and also when a gateway plans |
| `repeated-key-fails-once-its-input-is-gone`, `half-done-append-is-lost-on-retry`, `retry-empties-its-day-after-a-same-bytes-upload` | They expect an output's retry to go on where it is now refused with its cause | 0.6.0 does the same |
| `select-star-gets-new-rows-with-old-columns` | It waits for a third request that the planner does not make | 0.6.0 does the same, so this scenario went unchecked |
| `five-minio-nodes-hide-files-from-a-query`, `five-minio-nodes-raise-a-false-loss`, `manifest-version-stops-every-scheduler` | The step that sets the bug up is refused: a `put` with two of five nodes down, or one of a file that is named like a manifest | |
| `k40-fixed-path-files-reach-the-next-job` | A known issue: a file outside `/tmp` stays on the host | |
| `date-diff-of-stored-instants-differs` | Trino is wrong there, as [before](checking-the-last-fixes-of-the-sixth-release.md) | |
| `minio-replace-keeps-deleted-files` | It had not ended after 15 minutes on the busy machine | No verdict |
| Six of dbt | `dbt-trino` could not be installed | Not run |
| Three of releases before 0.5.0, and one of an unpacked release | Those were not built | Not run |

No script failed for the other replaced rule, that a keyed file is one transaction. Those about files that stop halfway look only at the rows in the end, which are the same. `KeyedFilesTest` has their scenarios under the new rule.

The scripts of slow cases ran at 0cf9a97b for their answers alone, most with a quarter to an eighth of their rows or workers. Twelve ran to their end, and each answer was right.
`commit-rate` passed its time limit before its last check. `leader-ceiling` acknowledged each task once with 2,000 simulated workers. `large-shuffle` no longer compiles against the benchmark's simulated worker, and it also edits `users`.

## After the last fixes

The product's code was that of 1d83917b, and most runs had seven or eight cores.

| Run | Size | Result |
|---|---|---|
| The thirteen chaos scenarios, with seeds from 7601 to 7624 | | Twelve passed, `failover` and `slow` among them. `merges` kept every promise and lacked one race, and passed once it was mended again, as above |
| The table checker, seed 7702, with five schedulers and `--max-history 150` | 500 writes, 148 reads, 15 faults | Held. It caught 33 of 33 |
| The table checker, seed 7703, with `--copies` | 237 loads, 95 reads, 11 faults and a restore | Held. It caught 6 of 6 |
| The ledger, seed 7705, with two scratch buckets | 67 sends of files, 88 reads, 43 loads, 106 heavy queries, 130 jobs of upkeep, 8 faults | Held. It caught 8 of 8. Two more jobs of upkeep failed, and their causes were not recorded |
| `bench long`, with 45 s of work and lives of 18 s | Four runs, one under faults | Passed |

The scripts, the checker of outputs and the storm were not repeated.

## Not checked

- Power cuts, separate machines, and more than 60 real workers.
- A change of the bucket while a gateway plans. The scripts for that reach only the command's planner.
- Attached catalogs, dbt, and faults of a scratch bucket.
- The ledger can empty a scheduler's disk, but its three seeds never drew that fault.
