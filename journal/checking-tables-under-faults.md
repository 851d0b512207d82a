# Checking the promises of 0.5.0 with real clients

## The problem

The [earlier checks](promise-check.md) knew only outputs, three schedulers and the command. Tables, keys, materialized views, rights, caps,
resumed jobs, five schedulers and upgrades each had tests by their authors, but nobody had recorded real clients using all of them at once while nodes failed.
A model that wrote none of the code listed the promises from the brief and the manual, and wrote a driver and a checker that share no code with Mayfly. They are not in this repository.

## The promises

| | Promise | How the record shows it |
|---|---|---|
| T1 | A statement or transaction changes all its tables or none | Each insert has three rows. Transactions move rows between two tables, or update two, and each read takes both |
| T2 | An acknowledged write is in every later read | Each write has an id of its own |
| T3 | The writes to a table are serializable, and reads never go back | `UPDATE` and `MERGE` append their ids to a text, which so shows their order. All reads must fit one order that agrees with real time |
| K1 | A key commits at most once, whoever sends it | Two users send it at once, and commands are killed and sent again |
| K2, K3 | A repeat gives the first count and says so. Another statement under that key is refused | Spent keys are sent again until the run ends |
| G1, G2 | A gateway runs a statement once, and a write that is reported as failed has changed nothing | Each request goes to either gateway, and one in twenty is sent twice |
| V1 | After a refresh a view equals its query | Its rows must be those of some moment in its last refresh, while rows are inserted and deleted |
| R1 to R3 | A user has exactly the granted rights, and an untrusted one sees only their own jobs | A grant is given and revoked in turn. Each answer must fit its state at some moment of the request |
| C1 | A daily cap outlasts its leader | The same, with a cap |
| U1, B1 | A resumed job gives the rows of its input as it is now | A scan fails on a bad row or a deadline. Files are changed and keep their sizes. It goes on by `resume`, by its key or by `--retry`, and is compared with arithmetic |
| B4, B7 | A task has one lease, only that lease commits, and each checkpoint follows the last | From the five audit trails, which must also agree with each other |
| B5 | An acknowledged job survives, its status never goes back, and no finished task runs again | Every member is asked about jobs. Only a commit stage may run again, and only after a record that says so |
| A1 | A fault costs time, and never a statement | Each failure must have a cause that the workload gave it. `optimize` and `expire_snapshots('0s')` run throughout |
| L1 | Jobs go on through an upgrade, a way back and a rise of the level | All of the above, while `scripts/next-release` replaces every process |

It does not check outputs beyond one for each resumed scan, puts, lost history or cut links, which the earlier checker does. Nor does it check
power cuts, MinIO, TLS, JDBC, Java jobs, other engines, overload, scale, bundles or the erasing of files.

## The method

Fourteen threads use trino-python-client and the command against `mayfly up`, with five schedulers, two gateways, two hosts, six workers that live 45 s, and the platform's 5% of faults.
Three more threads each draw a fault 3 to 15 s after their last has ended, except while the upgrade itself restarts nodes:

- The leader is killed or paused, alone or with one more. Two come back with empty disks. Three or all five are killed.
- Workers are killed or paused, with or without their host, and a host is killed alone.
- One gateway or both, the store and the platform are killed, and a gateway and the store are paused.

Halfway, the cluster is upgraded. A third of the seeds then go back and forward again. The old command stays in use for a while, and then the level is raised.
At the end all five schedulers are killed, and everything is read once more.

The checker reads only the record. After each run it doctors that record in 28 ways, such as a lost insert, half a transaction, a read after a revoke or a zombie's commit, and
fails unless each copy breaks the expected promise. That shows that the checker can fail. No build with a planted fault was run.

## Runs

All ran on four cores that other work shared, at a load average of 50 to 170. Every run is here. Each caught all 28 doctored records.

| Commit | Seed | Statements | Faults | Result |
|---|---|---|---|---|
| `c1f25f2c` | 1 | 2,071 | 10 | Failed, by the driver's own faults |
| `555cd08a`, with the caps' fix | 3 | 1,243 | 29 | **Failed:** no cap could be set once the level was raised |
| `4eaebbdf`, with all three fixes | 3 | 987 | 37 | Passed, with a way back. 950 jobs, 41 lost leases, 3 fenced commits, and 6 resumes that inherited tasks |
| `3c192a2e` | 4 | 683 | 41 | Passed. 661 jobs, 34 lost leases, 3 fenced commits, and 3 such resumes |

The earlier checker ran once, on `96b735f7` with seed 501 for 200 s. It found no violation in 3,431 events under 24 faults, and caught its 21 spoiled records.


The first run's 49 reports had three causes, all in the driver.

- Trino's Python client keeps only the warnings of its first response, so it never shows that a write was a repeat. The driver now reads the responses.
- A commit stage also runs again after a seal that was refused because a head had moved. The checker had allowed that only after `STAGE_AGAIN`.
- The level could not be raised, because a killed command of the old release still held its reservation, which lasts 30 minutes. The refusal names that job, and the driver now cancels it as an operator would.

The second run found a real fault. Records that an operator asks for, such as a cap, had a second builder of log entries, which `scripts/next-release` did not know.
After the rise, the made-up release dropped them: setting a cap was refused, and removing one was acknowledged and not logged. 0.5.0 has one format, so it was not
affected, but the next change of format could have been. One class now builds all entries, and `RollingUpgradeTest` sets a cap after the rise.

## A second checker

Another model wrote a smaller driver and checker from the manual, for five schedulers and two gateways. It covers keys, transactions, changes of rows, upkeep, refreshes, revoked rights and resumed jobs,
on tiny tables. It leaves out upgrades, caps, cuts of the network and lost history. Each run caught all of its 23 doctored records.

| Commit | Seed | Requests | Faults | Result |
|---|---|---|---|---|
| `cf9b55a6` | 1 | 475 | 10 | Failed, because `put` exits at once when all five schedulers refuse connections, as it is meant to. The checker now allows that only during such a kill, and no later run needed it |
| `cf9b55a6` | 1, 2 and 3 | 1,549, 1,218 and 1,150 | 34, 32 and 32 | Passed |
| `516a232a`, after the last fixes | 4 | 1,159 | 31 | Passed |

Its most useful find was not in the record. The model also read the schedulers' logs, where one exception led to [a way to lose an acknowledged entry](bugs/two-batches-at-once.md).

## Reading the code

The same model read the queue and admission, daily caps, bundles, the raising of limits, levels, the watch for outages, and what a resume inherits.

| Find | |
|---|---|
| After an outage of the schedulers, every job of an analyst with a daily cap could fail | [Fixed](daily-caps.md#an-outage-that-looked-like-spending), with a test that failed first |
| A retry that was abandoned freed its key, so a late copy of the first submit started a second job | Fixed, with a test that failed first. The fix of the caps changed the simulator's runs, and seed 2923 then reached it. [The same fault](resuming-failed-jobs.md#results) had been mended only for heirs |
| A job that is cancelled within one lease term of such an outage is billed for the whole outage. After 3 s of work and an hour without a leader, it showed 3,603 worker-seconds | [Fixed](bugs/l127-cancel-after-an-outage-bills-it.md) |
| No test required that room for plans is kept for other analysts | [Added](loosened-tests.md#the-last-reading-for-050) |

A resume compares bytes, so the risk is a change that a task's bytes do not show. In 14 cases on a running cluster, a transaction of an `INSERT`, `UPDATE`, `DELETE`, `MERGE`, overwrite
or `CREATE OR REPLACE` failed in its second statement. Then rows were added or deleted, columns were dropped, added or swapped, the partitioning changed, the table or a view was
replaced, or files were compacted and expired. Each was resumed, inherited 1 to 8 tasks, and gave the rows of a fresh run on a twin schema.

Nothing was found in bundles, the raising of limits or the watch for outages, which were only read.
