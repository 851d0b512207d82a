# A second check of the promises

## Problem

`mayfly chaos` was the only check of real processes under load. A model that had written none of the
code read it against every claim in the README and the manual. It does record what clients send and
get, and its model of the log is sound. It had these gaps:

- It cuts no link between schedulers, never prunes, and never runs the command line.
- Nobody cancels or replaces another user's work, and few cancels come near a seal (2 lost in one run).
- Its tasks' state is deterministic, so a zombie's state would give the right rows.
  Fencing rests on the schedulers' own trails.
- Any refusal of a submit or a cancel passed as fair, and versions had only to differ. These are now checked.

## The second check

A throwaway script, sharing no code with Mayfly and reading no audit trail, ran the documented
deployment in eight network namespaces: three schedulers, the bundled store, the platform, two hosts
and the clients. It used the HTTP API, S3 and `./mayfly`, and recorded each request and answer.

Each attempt of its task mixes a new random number into a running hash and writes both. Rows or
state from an attempt that did not count therefore break the chain. Hosts' logs say which attempts
really began.

| Hit | For 140 s, with 20 s lifetimes and 4 s leases |
|---|---|
| The leader | Killed; paused; paused and woken while cut off; cut from both followers, from one, from everyone, from storage, or one way; back with an old or an empty disk |
| All three | Killed, and one disk emptied. A majority that lacks the latest jobs, made by a partition and an old disk |
| A host | Paused with its workers; cut from the schedulers but not storage; cut from everyone; killed and emptied |
| Others | The platform killed. The store killed, paused, and with 503s, lost replies and late writes. 5% of attempts hit. `sql` and `prune` killed part-way |

## Claims

"Chaos" is the six scenarios, "second" the script, and "tests" means that neither covers the claim.

| Claim | Checked by | Result |
|---|---|---|
| Exact output | Chaos; second: every row, and a SQL join against a plain loop | Held |
| A stage reads only committed input; lost or corrupt objects roll back | Chaos | Held |
| A path holds only whole manifests of jobs that succeed, and they never change | Both | Held |
| Success means that the manifest is there | Both | Held |
| A cancel wins before the seal and loses after it | Second, with hundreds on each side | Held |
| One job holds a path, nested paths too; versions rise, and only by `--replace` | Both; nesting in the second | Held |
| A taken path is refused, and only a taken one | Second; reading the code | **Fixed** (1) |
| Only the owner or an administrator cancels; only the owner sends a plan or replaces | Second | Held |
| One holder for a token; a zombie affects nothing, nor does a deposed leader | Chaos from the trails; second from the rows and hosts' logs | Held |
| An acknowledged job survives, with old and empty disks and partitions | Both; partitions in the second | Held |
| A committed task never starts again | Chaos from the trails; second from hosts' logs | Held |
| Workers keep their leases through a failover | Chaos | Held |
| Status and the job list are linearizable | Both; the list and every counter in the second | Held |
| A repeat has the same answer; one key is one job, also after a killed command | Both | Held |
| A full or failing disk refuses jobs and drops none | Chaos | Held |
| A task resumes from its last checkpoint; splits cut only unread input; hand-offs | Chaos; second, except splits | Held |
| `/attempts` says where each attempt began | Second, against the rows | **Fixed** (2) |
| `get` gives a whole version or nothing, while others replace and prune | Second | Held |
| `get` and a later job refuse a changed, shortened or missing file | Second | Held |
| `prune` keeps the newest, and the next one finishes an interrupted one | Second | Held |
| Only published files remain after the last sweep | Both; the whole of `_mayfly/` in the second | **Claim corrected** (3) |
| Commands ride out 2 minutes without a leader | Second | **Claim corrected** (4) |
| Pinned inputs, failure budgets, overload, expiry, access, TLS, torn logs, `member replace` and `override` | Tests | Not checked again |
| Power cuts; losing a node of a replicated store | Neither | Not checked here |

1. The leader looks at a path in storage and then logs the reservation. A job that published in
   between was missed, so the newcomer was accepted, ran, and failed at its seal. Nothing was
   overwritten. The reservation now also counts what was published since the look began.
2. A leader that had loaded a snapshot gave a live attempt's later position as its start, in 8 of 152
   attempts. The resumes themselves were right. The snapshot now holds the start.
3. The store applied a worker's first try at a write 2 s late. By then the retry had been published,
   replaced and pruned, so one file came back. The sweep could delete it only by deciding that a
   published file is dead, which is too dangerous for one stray object. The manual now says so, and the
   script excuses a pruned file only if the store logged a late write of that very key.
4. A command that starts while all three are down fails at once, by design, having sent nothing. The
   manual now says so, and the script runs it again with its key.

## Changed tests

| Change | Verdict |
|---|---|
| `failover` excused any lost lease whose attempt never began | Too loose: it would pass a new leader that never sent a grant again. The lease must now also have no commit, and span a silence of 12 s in the log |
| Random SQL cast every decimal aggregate to 18 digits | Too loose: no 38-digit value reached a join, a set operation or an expression. Only DuckDB's copy of the query is cast now. 1,200 new seeds agree |
| 200 random queries in place of 300 | Back to 300 |
| SQL's hand-written expectations | None has changed since its first commit, and cases were only added. Edits before that left no record, so the values were read against `docs/reference/sql.md`, and agree |
| Seed 11372, where DuckDB has 31 rows and Mayfly 7 | Nested loops over the same tables give 7 |
| `PlannerTest` no longer expects a merge to be split | As strict: its new case fails when readers of an exchange are made unsplittable |
| `JobLifecycleTest` waits for a snapshot before its restart | As strict: the wait is for its precondition, and it still requires one restore |

## Can the second check fail?

A build without the read barrier, without fix 2, and with cancels allowed after the seal failed it on
each: a deposed leader denied 6 times that an acknowledged job exists, 16 starts were wrong, and
cancelled jobs had manifests. No fencing check was taken out to try the chain.

## Runs

Every completed run is here; the script's first two starts were stopped for its own bugs. The
scenarios take their seeds in the order `zombies`, `cutoffs`, `failover`, `disks`, `storage`,
`everything`.

| Commit | Six chaos scenarios | The second check | 100,000 simulator seeds |
|---|---|---|---|
| `2a50860` | 7101 to 7106 passed | Seed 103 failed on (2), (3) and (4) | |
| `f6b7aba`, with the fixes | | 104 passed: 23,441 requests, 1,412 jobs | |
| `0f76947` | 9201 to 9206 passed | 106 passed: 16,233 requests, 906 jobs | From 500,001: none failed |
| `7002553` | 9301 to 9306 passed | 107 passed: 15,690 requests, 861 jobs | From 700,001: none failed |
| `a638354` | 9401 to 9406 passed | 108 passed: 16,788 requests, 935 jobs | From 900,001: none failed |
| `f50f31e` | 61201 to 61206 passed | 611 passed: 17,710 requests, 1,078 jobs. 612 passed: 19,224 and 1,127 | From 6,100,001: none failed |
| `7c4aea0` | 72201 to 72206 passed. `storage` on MinIO: 72301 and 72302 passed | 721 passed: 8,352 requests, 279 jobs. **722 failed on (13)**: 8,598 and 301. 723 passed: 22,822 and 1,394 | From 7,200,001: none failed |
| `cf7872a` | 83301 to 83306 passed | 722 passed: 10,728 requests, 537 jobs. 831 passed: 20,458 and 1,336 | From 8,300,001: none failed |
| `a9acd10` | 94401 to 94406 passed | 941 passed: 19,976 requests, 1,222 jobs | From 9,400,001: none failed |

Runs 107, 108, 611 and 941 each had one stray file of kind (3), and 723 had two. The script prunes within seconds of publishing,
and its store is set to apply writes late (`lateWrite` 0.005).

## The changes since the release

Commit `f50f31e` had the runs above, and further scripts aimed at what changed since `1983858`. They
used the command line, the HTTP API and S3, with a relay before each storage endpoint that could
refuse, ignore connections, go silent or hold only writes. Unlike the second check, they also read
the audit trails. Rows were compared with a plain loop, or checked by the chain of random numbers.

| Aim | What was done | Result |
|---|---|---|
| Damaged `.slots` segments | 16 kinds of damage, each to a segment of 1 MB and one of 130 KB: bits of the entry, a block's length and its data; padding; a zeroed slot; shortened, shifted, lengthened, deleted; a neighbour's entry or slot | 27 recomputed. 3 exact with no rollback, since the damage was in bytes that nobody uses. **2 wrong answers** (5) |
| `.slots` under kills | A worker killed every 0.7 to 2 s, with 20 s lifetimes: 8 jobs of two exchanges, and 10 slow joins whose readers checkpoint and split. 241 kills, 43 splits | 17 exact. One join failed (8) |
| A store that stalls and returns | Silent for 60 s; writes of 8 MB held for 80 s. 12 tasks | Exact, and no waiting attempt was called stuck |
| Spinning tasks | One during that silence; 12 with a write open when it began | The one was caught 3 times during it. Both jobs failed as stuck |
| A store that never returns | Small writes held; large writes held; wholly silent | **A false cause** (6); failed in 287 s, naming storage; **not ended in 900 s** (7) |
| Checkpoints with slack | 16 tasks on 4 slots, 6 kills | Exact, and all 21 attempts began at the last checkpoint. The first came after 10 to 12 s with slack, and 5 to 7 s once workers had been lost |
| A silent worker at a stage's end | The last task's worker frozen 9 times, from 1.5 s until after the job | 8 leases ended, 1.6 to 4.4 s after the freeze. No zombie's row or state counted |
| Endpoints | One or two of three bad for 12 s at a time, under 30 jobs | All exact, with no rollback |
| The first connection | `get` with one endpoint of three refusing, ignoring connections, or silent | 1.0, 1.3 and 5.8 s, against 0.8 to 1.5 s |
| `member replace` | The manual's steps under load, with and without TLS, twice each. The old member was paused (twice as leader), woken and restarted | It stayed out, and made no majority. 123 acknowledged jobs exact in three runs. The fourth was cut short (9) |
| Upgrade | `1983858` published 4 outputs and stopped with 3 jobs half done and 3 queries queued. `f50f31e` started on its folders | History, snapshots and keys opened. 8 tasks resumed at their checkpoints, and none of 42 finished ones began again. One stage read both layouts. The jobs were exact, and old outputs served `get` and SQL (10) |
| The manual's new lines on SQL | 16 queries | All as written |

These were open at `f50f31e`. Since then 5 and 6 are **fixed**, as the next section shows:

5. **A valid index entry in the wrong place gives a wrong answer.** With one partition's entry or slot
   overwritten by the next one's, in a segment over 256 KiB, the job succeeds without the first
   partition's rows. An entry's checksum does not cover its place, and the reader does not compare
   a block's partition with its own. A smaller segment is read whole, and was caught. The released
   `.rows` layout fails in the same way.
6. **A store that holds writes can be reported as a slow task.** With 20 s lifetimes and
   `--stuck-after 5s`, the first 39 attempts blamed storage. Then 8 were called stuck and 17 out of
   time, and the job failed after 109 s without a word of storage. Going by the code, uploads of
   ended attempts hold all 8 of a warm worker's transfer threads, and a write that is queued behind
   them does not count as waiting for storage.
7. **A store that stays silent takes long to fail a job.** At default settings each try ended after
   about 124 s and named storage. The check's limit came after 7 of the 20, so the end would take
   about 41 minutes. It was not seen.

The manual also lagged. The changelog had none of the changes to segments, leases, checkpoints or
storage. `scheduling.md` gave the wait for a silent worker in parts of `--lease`, though the code
takes ten heartbeats if that is more, and did not say that a write over 256 KiB is never excused.

These failed a script, and are not faults of the product:

8. Once the join's last task ran alone, every kill hit it. It lost 76 workers in a row, none older
   than 3.3 s, and failed by its documented budget with the true cause.
9. Two members acknowledged nothing for 30 s, which I first reported as a hang. The paused one had
   woken 0.8 s early, just as the shell that launched the script ended, and logged nothing more. A
   stopped `sleep` dies of a hang-up in the same setting, so most likely only one member was alive.
   352 further pauses of a leader, with a follower dead, all recovered within 3.3 s.
10. The script took a yield for a finish, and so reported a committed task run again; the record has
    81 finishes of 81 tasks and no later start. One queued query differed from the release's answer
    in one column, by the fix to `TRY_CAST`. A job that spans the upgrade can thus mix both meanings.

Not covered: MinIO and the loss of one of its nodes, power cuts, more than 16 workers outside the
chaos scenarios (so the "twentieth of all" in an outage), a connection that really takes over 0.5 s,
a cluster of mixed versions, and going back to the release.

## After the fixes to 5 and 6

Commit `7c4aea0` was checked by a model that wrote neither fix, with the same scripts, limits and
seeds. Most runs shared 32 cores at a load average of up to 125, and 721 and 722 ran few
jobs. Seed 723 was added on a quieter machine for that reason; it does not undo the failure of 722.

| Aim | What was done | Result |
|---|---|---|
| (5) in `.slots` | The 32 cases again | **Fixed.** 29 recomputed; the same 3 were exact with no rollback |
| (5) in `.rows` | The 2 cases again. They stopped before any damage, since that data is now written as `.slots`. So `1983858` wrote the segments, and `7c4aea0` took over and read them | **Fixed.** Both recomputed |
| (6) | Small writes held for good; large ones too | **Fixed.** In each, all 229 attempts named storage, as did the job's failure, after 358 and 361 s |
| Past the fix, within a segment | Segments of about 600 KB, even, with a hot key, or with 13 of 16 partitions empty. At the first, a middle and the last partition: another's entry or block, swapped entries or slots, runs of empty entries, a shifted index. One block repeated | 40 recomputed, and 3 changed no byte. **1 wrong answer** (11) |
| Past the fix, between segments | The same partition's entry, slot or block from another task's segment, or that whole segment | 15 recomputed. **8 wrong answers** (11) |
| A read from the wrong place | One read of index entries answered from another offset, in `JobTester` | **A wrong answer** (12) |
| Upgrade | As before, from `1983858` | Held, with the two false alarms of (10). An added check found that none of the 42 finished tasks began again, and the query again differs only in its `TRY_CAST` column |
| MinIO | `chaos storage --storage-nodes 4` twice: one process over four drives, killed, paused, and a drive emptied | Both passed |
| New tests | `HeldUploadsTest`; a block of another partition in `ExchangeTest` | Each fails with its fix taken out. The first asks which thread ran an upload, so it needs no clock |

The upgrade's first start was refused for a busy port, before anything ran, and it was given others.
Every shape of data was also run with no damage, and was exact.

These were open at `7c4aea0`. All three are since **fixed**, 11 and 12 for format 2 only:

11. **Valid bytes of the right partition, from the wrong place, give a wrong answer.** Nothing in an
    entry or a block names its object or the block's offset, and a ranged read skips the object's
    checksum. In a segment over 256 KiB the job then succeeds with wrong rows and no rollback. With
    random data it took the first slot of another segment, which starts at the same offset in all of
    them. With rows of one width, and so segments of one size, any slot or the whole object did it,
    the latter in both layouts. With one partition, so did a block of equal length from either segment.
12. **Three empty entries pass anywhere inside a packed index.** They join each other, and no block is
    read that could give them away. Lasting damage of this kind was caught by the neighbours' readers.
    One misdirected read was not, and the job succeeded with 14,236 of 20,000 rows.
13. **A reservation can appear after its key was refused.** While storage was down, a request timed
    out twice, and its third try got a 409, which the manual calls final. A second later one of the
    earlier tries was logged, by when the path was free. A job whose id no client had been given then
    held the path, as a reservation does for 30 minutes. No data was harmed. Delaying one look at
    storage by 2 s reproduces it. The script's timeout is 3 s; Mayfly's own client waits far longer.

Not covered: (7) again, MinIO as separate processes, and the memory that the threads left behind by
the fix to 6 hold under large writes. With small ones, workers had 15 to 18 transfer threads when sampled once.

## After the fixes to 11, 12 and 13

Commit `cf7872a` was checked by a model that wrote none of it, with the same scripts, limits and
seeds, at a load average of over 100 at times. The first start of `disks` was refused before anything
ran, because another script's store held one of its ports. It was started again with the same seed.

| Aim | What was done | Result |
|---|---|---|
| (5) | The 32 cases | Held: 29 recomputed, and 3 were exact with no rollback |
| (11) | The 67 cases, each of which now changes bytes | **Fixed.** All recomputed |
| (12) | The stray read. As written it no longer fired, so it now misdirects the read of one 20-byte entry | **Fixed.** It fired, and the segment was reported lost |
| A spool | A resumed sort's read answered from another state object, in `JobTester` | Reported lost. Without the salt, the job succeeds |
| (13) | The look delayed by 2 s; seed 722, whose timing does not repeat exactly | **Fixed.** The repeat waits for the first try, and no job is left |
| Upgrade | From `1983858`, with 10 segments and 19 state objects of format 1 | Three half-done jobs exact, 10 tasks resumed at their checkpoints, and none of 40 finished ones began again. The two false alarms of (10) recurred |
| Misplaced entries in format 1 | `1983858` wrote four segments, each was damaged, and `cf7872a` read them | 2 recomputed. **2 wrong answers** (14) |

Open at `cf7872a`, and since **fixed**:

14. **In a segment of format 1, an empty partition's entry passes in a full one's place.** The job
    succeeds without that partition's rows, if the segment is over 256 KiB. An unsalted entry is
    accepted anywhere, and `3d7ab3b` removed the comparison with its neighbours, which `7c4aea0` had.
    Only jobs that span the upgrade are exposed, and 0.1.0 had no such check either.

`3d7ab3b` also changed tests. Each was run against copies of the code with one check taken out.

| Change | Verdict |
|---|---|
| `SegmentIndexTest`, `BlocksTest` | Stricter. Each fails without the salt, without its key and without its offset |
| `ExchangeTest` keeps the salt when it mends a checksum | As strict: it still fails without the check of a block's partition |
| `SegmentLayoutTest` removed | Looser. The rest passed when writer and reader both gave every entry offset 0. The new `StrayReadTest` fails then, and all four of its jobs succeed without the salt. No test covers a misplaced entry of format 1 (14) |

The new figures in the changelog and the manual match the code, but four lines said too much or too little.
`a9acd10` reworded each:

- That a ranged read is checked against its place is true of format 2 blocks only. A `TaskJob` that
  reads part of an object must check it itself.
- The changelog omits the exception to the fix of (13) that `http-api.md` gives.
- The 40 minutes against a silent store are the estimate of (7), and were never seen.
- `ObjectWriter.key()` is abstract, so a user's own subclass no longer compiles.

## After the fix to 14

Commit `a9acd10` was checked by a model that wrote none of it, with the same scripts, limits and
seeds, at a load average of up to 100. No check was started twice.

| Aim | What was done | Result |
|---|---|---|
| (14) | The four damaged segments of format 1 | **Fixed.** All recomputed |
| Healthy format 1 | Three jobs with segments of over 550 KB, two with 13 of 16 partitions empty | Exact, with no rollback or failure |
| More damage to format 1 | Nine cases: shifted, swapped and empty entries; entries, blocks and an object from elsewhere | 7 recomputed. **2 wrong answers** (15) |
| (5) and (11) in format 2 | The 32 and the 67 cases | Held: 96 recomputed, and 3 with damage in unused bytes were exact |
| Upgrade | From `1983858` | Three half-done jobs exact, 11 tasks resumed at their checkpoints, and none of 44 finished ones began again. The two false alarms of (10) recurred |
| A new user on 2 cores | A fresh clone, with Maven's downloads cached: the demo, the first SQL job and the first Java job, as written | All worked. After the build the demo took 68, 69 and 64 s, at loads of about 60, 13 and 9. With the build it took 191 s, at up to 100 |

15. **Format 1 keeps the rest of (11), and `guarantees.md` at `a9acd10` admitted only half of it.**
    It named another object's rows, and a sibling segment of the same size did give a wrong answer.
    So did a block of the same partition from another offset of the same object. The changelog's
    "checked for the wrong partition only" is true. Only jobs that span the upgrade are exposed. The
    manual now says both. [exchange-requests.md](exchange-requests.md#bytes-from-the-wrong-place) says why it stays.

## Backups, run-time plans, appends and old disks

The changes since `1a8a18c` were checked on one machine by a model that wrote none of them, at load
averages of 20 to 85 on 32 cores. Chaos runs no SQL, command line or TLS, and had never dropped a
run-time plan. So a new script, which shares no code with Mayfly, drove `./mayfly` and recorded each
command and answer.

| Part | What it did |
|---|---|
| Queries | 17 jobs on 500 MB of CSV, gzip, JSON Lines and Parquet: joins, windows, subtotals, `max_bad_records` and a level of mergers. Rows were compared with DuckDB's, and bad records with the lines that were planted |
| Other clients | Two appenders, a pruner and a reader on one path; a repeated `put`; jobs past their deadline, cost or limit of bad records; cancels. A fifth to a half of the submits, prunes, gets and puts got a signal part-way |
| Faults | A third of attempts hit, with 14 s lifetimes. The leader killed, paused, or back with an old or empty disk; all three killed; the store, a host and the platform killed. Objects of running jobs deleted, shortened, rearranged or with a bit flipped |
| At the end | All three logs emptied. Commands had to be refused until `accept-loss`, and every result had to outlast it |

| Run | Result |
|---|---|
| The script, seed 1701 | Not valid: its own CSV reader and options were wrong |
| 1702 (TLS, workers of 400 MB), 1703 and 17312 (TLS, 300 slots), 17313 (MinIO, 400 MB) | No promise broken. 47 results exact, 149 appends, 99 roll-backs, 364 backups, 23 plans made again, 126 late commits refused. `get` refused one output, which was damaged after its seal |
| 1705, with an 18th query that skips Parquet row groups | No promise broken: 6 results and 18 appends |
| 1706: under load, the whole log (3 times) or the bucket (twice) went back to a copy, and was put right | Each was refused. 10 results and 27 appends exact. **One append failed (20).** The script's check that members agree also fired, wrongly, since it had forked the log itself |
| `bench full-size`, 4 GB on 6 workers, 40% faults, 20 s lifetimes | 8 runs of the 6 shapes, all exact |
| `bench storm`, 100 workers | No healthy lease ended after a cut, a killed leader or slow downloads. With those, 1.04 grants a task missed the goal of 1.02 |
| Chaos at `f8bcb5f`: 17101 to 17108, and 17109 and 17110 on MinIO | 8 passed. **17101 failed on (16) and 17110 on (18)** |
| Chaos after the fixes: 17301 to 17310 | All passed. 17101 and 17110 kept every promise, and **failed on (19)** |
| 100,000 simulator seeds from 17,100,001 | **One failed on (17)** |
| The same from 17,200,001, after the fix | None failed |
| 17 mutations in the simulator | All reported. `stale_backup` is new, `stale_plan` had never been listed, and `shared_process` no longer matched the code |

All four are **fixed**:

16. **A member that caught up by snapshot could never start again.** Ratis purges the old log in the
    background, and a second install of a snapshot clears that queue. The next start found a gap
    between segments. All three had been killed, so the other two waited for it and nobody led. A crash
    just after an install is the same fault in another form: the member starts and refuses every
    entry. A start now deletes the segments that end before its snapshot.
17. **Members decided one reservation differently.** A key's abandoned job outlived its successor in
    the history. The index of keys had dropped both, but a member that loaded a snapshot rebuilt it
    with the abandoned one. The index now lists every remembered job of a key.
18. **`put` failed after MinIO was killed,** which then denied a part of an open upload. The file is now
    sent again. The test of this uses a fake store, since the crash's timing does not repeat.
19. **Chaos needed a real zombie's commit, and left it to chance.** Runs that passed saw one to four.
    It now cuts workers off until there is one. `storage` must also drop a run-time plan.

One more was open then, and is [since fixed](log-and-bucket.md#a-task-that-misses-its-input):

20. **An old bucket can fail a running job.** Its task finds the input gone, and bad input ends a job at
    once, so putting the right disk back does not save it. Nothing wrong is published. A fix would look
    at the markers before it charged such a failure.

| Changed test | Verdict |
|---|---|
| `StrayReadTest` | As strict: two cases fail without the key in the salt, and one without the offset |
| `ExchangeTest` | Looser: it passed when a reader's saved offset was lost. A new case fails then |
| `SplitAndResumeTest` | Looser: no file was cut with the default options, and the test of a split's reads had a new workload because `max_quoted_size` grew. Both are back |
| `RoundTripTest` reads its file as published | As strict for outputs. The same bytes as a plain file may now be refused as unclear |
| `LostObjectsTest`, `OutputCheckTest`, `ChainedJobsTest`, the chaos checker | Stricter. `FilesTest` still has `get` refuse a corrupt file |
| `WorkerIT`, `DurableJobsTest` | Each lost a case that the design removed or made a race. `LeaseKeeperTest` and `LeaseTest` pin those cases without real processes |
| `FleetTest`, `DoomedTest`, `LeaseTest`, `StorageOutageTest`, `FencingTest`, `WebPageTest`, the platform's `FaultTest` | As strict, for the rules as they now are |

Not covered: separate machines and partitions between schedulers, power cuts, MinIO as separate
processes, an upgrade, and more than one level of mergers on real processes.

### Repeated on the finished code

Commit `a9fe4cb` had the whole check again, in 11 minutes.

| Run | Result |
|---|---|
| The script: 17412 (TLS), 17413 (MinIO, 400 MB), 17414 (old logs and buckets) | No promise broken. 27 results exact, 82 appends, 48 roll-backs, 142 backups, 11 plans made again, 47 late commits refused. `get` refused one output, which was damaged at about its seal |
| Chaos: 17401 to 17408, 17409 and 17410 on MinIO, and 17101 and 17110 | All 12 kept every promise, and 10 passed. **17401 and 17409 failed,** because their faults timed out |
| 100,000 simulator seeds from 17,400,001 | None failed |
| `bench full-size`, two shapes | Exact |

Another benchmark used up the machine's memory just as those two runs began. The kernel killed a
process of 19 GB, and everything stood still for two minutes, including two other clusters' first
`put`. Each was then run once more with its seed, and passed. Earlier, chaos had reported all five of
its mutations.

| Later change | Verdict |
|---|---|
| A dedicated process stays warm after a hand-off | It keeps its job across invocations, says so when it dials, and returns another job's task, so it runs no other job. Another job's invocation can reach it, and then costs one more start. The simulator does not model this |
| `DialTest` | Looser, by design: a worker that hears nothing at all may give up after 15 s, not 90. Three silent schedulers can so cost unsaved work, which the manual states. The old bounds hold for refused dials |
| `OutputPathsTest`, `MisbehavingServerTest`, `BundledContractTest` | As strict. An overtaken append must still be planned twice, now also when its scan is planned at run time |

## TLS on separate machines, and turns to write

A model that wrote none of the code checked it again, in two rounds. Until then TLS had run on one
machine only, and no check had more than 32 large writers. Promises and safety rules were first matched
to a check:

| Promise or rule | Checked on real processes by |
|---|---|
| Exact output; pinned inputs and checksums; reading only committed segments; roll-backs | Chaos, and the script's queries against DuckDB while objects are damaged |
| All or nothing; seal, manifest, success; appends; only dead objects are deleted; prunes | Chaos's readers, appenders and sweep check; the script's ledger, `get` and killed prunes |
| Fencing; the log record is the commit; one lease; backups; an invocation carries no task | The replayed trails. The large writers' chain of random numbers, which reads no trail |
| Durable jobs; repeats; the vote floor; old disks | Chaos `failover` and `disks`; on separate machines, partitions, an old disk and a power cut |
| Safe resume; one record for a checkpoint; splits; run-time plans | The replayed trails, the `CHAIN` job and the large writers |
| The log and the bucket vouch for each other | Chaos `restores`; the script's old logs and buckets under load |
| A result does not depend on what its worker ran before | The mark that chaos's tasks leave on their process |
| Turns to write only pace, and a wait for storage is not the job's fault | 44 or 48 tasks that each write 5 or 17 MiB at one instant, while the leader is killed or paused, or the store is |

**The machines.** Ten, with 14 cores: three schedulers, four MinIO nodes, two hosts, and one for the platform
and the clients. They ran the release archive as the manual says, with TLS on every link, MinIO's too. The
large writers went first. Then `chaos load` and the command line ran for 205 s, with 25 s lives and a tenth of
attempts hit. In turn:

- Each scheduler was cut off: from everyone, from its peers, or one way.
- The leader was paused, killed, and brought back with an old disk.
- A host was cut from the schedulers but not from storage.
- All nine servers lost power at once, and with it their unsynced writes.
- A host and a MinIO node were destroyed, and a scheduler was replaced on another machine.

The same plan was rehearsed in ten network namespaces, where a power cut is only a kill.

### First round

| Run | Result |
|---|---|
| Ten machines, `e24bf420` | Every promise kept: 35 chaos jobs, 8 queries, 75 appends, 82 objects over 4 MiB. Commits paused for 13 s at the power cut, and for 30 s when the MinIO node was destroyed. The leader was lost while 44 tasks wrote, but too early for any to be waiting for a turn. No zombie committed late |
| Namespaces, twice | Every promise kept. The leader was killed with 32 writers admitted and 12 not |
| `b51f74ff`: the script three times, and 100,000 simulator seeds from 18,100,001 | Passed |
| Chaos 18101 to 18110 | Every promise kept. **Three failed on (21)** |
| `1e2e14b4`: `zombies` twice, `everything` five times | Every promise kept. **Three of `everything` failed on (22)** |
| Large writers on one machine | 48 outlasted a paused store. **8 failed on (23). Under faults, two runs failed on (24).** On `97192c4e` both cases passed, with the same seed and limits |
| 17 mutations in the simulator | All reported |

21. **No real zombie reached the log's fence.** The leader retired a late worker as it dialled, before it
    had read its commit. That was safe, but left the fence untested. **Fixed.**
22. **Chaos still left its zombie to chance.** It cut off one worker at a time for up to 60 s, and runs
    saw none to two. **Fixed:** it now cuts off all of them, for up to three minutes.
23. **A large write to a silent store counted as being stuck,** and the job failed. It took a `--stuck-after`
    shorter than the storage client's patience. With 48 writers the queue for turns hid it. **Fixed.**
24. **A hand-off did not allow for queued uploads,** and its miss was charged to the job. With 24 s lives and
    40 Mbit/s, 45 attempts missed theirs and none succeeded. **Fixed:** 42 then succeeded. At a load average of 240,
    19 still missed and were charged.

The manual also did not say how MinIO takes TLS, and now does.

| Changed test | Verdict |
|---|---|
| `StrayReadTest` sorts evenly spaced keys | As strict: it still fails without the key in the salt |
| Most system tests run with `--no-remedies` | Looser: they no longer run the default settings. That a failover restarts no task with remedies on is now checked only by `chaos failover` |
| Chaos provokes its rare events (`RareEvents`) | As strict: the required counts and the checks are the same, and a run that gives up still fails. It has three times as long, and its cuts reset connections where they were silent |
| `StragglersTest`; chaos waits for a split | As strict about the frozen attempt, its resume and the split |
| `WorkerIT` starts its process before the short life, and asks for the first checkpoint | As strict about the hand-off. The system tests cover checkpoints that nobody asks for |
| `ExchangeTest`'s costs and `RequestBudgetTest`'s bytes for a group | Not fault tests. Both have easier inputs, and the second follows a measurement |

### Second round, on the finished code

Commit `eaade6b6` had the whole check again. The part on one machine took 10 minutes, at a load average of about 70.
No promise was found broken, but three runs failed, and one of them lost an acknowledged job's JAR.

| Run | Result |
|---|---|
| Ten machines | The checker found every promise kept: 45 chaos jobs, 11 queries, 85 appends, 22 backups, 4 zombies refused. The leader was killed with 32 of 44 writers admitted, and all 87 large objects were exact. Commits paused for at most 23 s. **One append failed on (25)** |
| Namespaces | The five promises kept. **Failed on (26)** |
| The script: 18212 (TLS), 18213 (MinIO, 400 MB), 18214 (old logs and buckets) | Passed: 26 results exact, 76 appends, 57 roll-backs, 149 backups, 14 plans made again, 48 late commits refused |
| Large writers under faults, and with a paused store | Passed. There were 85 hand-offs, and none was missed |
| Chaos 18201 to 18210 | Every promise kept, and nine passed. **18201 failed on (27)** |
| `bench full-size`, two shapes | Exact |
| 100,000 simulator seeds from 18,200,001 | None failed |
| The mutation `unmarked_success`, since publishing had changed | Reported |

25. **MinIO can lose its last writes when all its nodes lose power.** A job's JAR was acknowledged under a
    second before the cut and was gone afterwards, so the job failed, naming it, and published nothing.
    The promises rest on storage keeping what it acknowledged, and the same could hit an output or a manifest.
    MinIO alone shows it, with ten PUTs to four nodes and then a cut. The likely cause is a rename that is not synced.

    | MinIO | Cuts | Cuts that lost the last object |
    |---|---|---|
    | Default settings | 2 | 2 |
    | `MINIO_FS_OSYNC=on` | 2 | 0 |
    | `chattr +D` on its folder | 1 | 0 |

    Four more cuts showed nothing, because MinIO was not yet taking writes. The samples are small. Neither remedy's cost
    in speed was measured. **Fixed** in `71eda2f5`: `up` and the manual now set `MINIO_FS_OSYNC=on`.
    The ten machines then passed, in [one run](#the-ten-machines-again-with-minio-syncing).
26. **MinIO listed objects whose deletion it had acknowledged,** just after all its nodes were killed and
    restarted. A file that `put` had removed was listed and could not be read. Two files that were pruned about
    10 to 13 s after the restart were still listed at the end; whether they could be read was not recorded. No result named
    them. It was [since traced and fixed](deletes-on-minio.md), and could have given a wrong answer.
27. **One of chaos's own faults gave up** when its first request came just after all three members were killed.
    **Fixed** in `b39a9fb2`, with no change to the product. The same seed then passed, in one run.

Not covered: the bundled store's power cut with TLS, a store that is really full for minutes with the default
lifetime, an upgrade, and clocks that differ between machines.

### The ten machines again, with MinIO syncing

Commit `71eda2f5` ran once on ten new machines, with `MINIO_FS_OSYNC=on` on all four MinIO nodes. The workload,
faults, limits and seed (12) were those of the run that failed on (25). There were 14 cores again: three and two
for the hosts, two for the platform and the clients, and one for each of the rest. The earlier run's split was not recorded.

**It passed.** Every promise was kept, every planned fault fired, no job failed, and no object was reported missing.

| | `eaade6b6`, MinIO's defaults | `71eda2f5`, `MINIO_FS_OSYNC=on` |
|---|---|---|
| Jobs that failed on a lost object | 1 | 0 |
| Chaos jobs | 45 | 40 |
| Exact queries | 11 | 9 |
| Appends | 85 | 75 |
| Objects over 4 MiB, all exact | 87 | 81 |
| Writers admitted when the leader was killed | 32 of 44 | 32 of 44 |
| Zombies refused | 4 | 2 |
| Longest pause in commits | 22.8 s | 28.5 s |

The power cut met fresh writes. About a second before it, one job was accepted and another published its result,
and the accepted job succeeded afterwards. This is still only one cut, and a seed does not repeat a run's timing, so
it supports the fix and does not prove it. Less work was done than before, but the machines differed, so the
table does not measure what the setting costs. (26) did not appear, and stays open.

Seven attempts failed in the 45 s after the MinIO node was destroyed, and none ended its job. Six were put down to
storage. The seventh took 16.8 s of a 25 s life to restore, and was charged to its job as out of time, although slow
storage is the likely cause. Such time is [no longer charged](whose-fault.md#time-that-was-not-the-jobs).

## Reading ahead, faster operators, and whose time counts

A model that wrote none of the code checked the changes since `19763fb9`, in two rounds. It had one shared machine
and ten network namespaces, so no real power cut. The earlier checks ran again, with these additions:

| Claim | Check |
|---|---|
| A hint changes no answer | Stages of 24 to 100 tasks on 8 workers, with a third of attempts hit. A run fails unless `hints_total` shows hinted tasks granted |
| Inputs stay pinned when they are opened ahead | Five of 100 CSV, gzip or Parquet files are deleted or given other rows mid-job, and sometimes put back. The job must give the old rows, or fail, name the file and publish nothing |
| The new paths for Parquet, expressions, joins, groups and exchanges are exact | 14 queries against DuckDB, on 6 million rows from two writers, with three codecs and both page versions. They have dense and sparse nulls, drifting keys, keys at the ends of `BIGINT`, and texts with a shared start |
| A job that can never fit a life still ends | Ten such jobs on 12 s lives: a restore, step or save that sleeps, spins, reads or writes for ever, or a state too large for the link |
| A job's cost follows the platform's bill | Those jobs' costs must be from 2% under the meter to 15% over |
| MinIO lists nothing that was deleted | The namespaces' restart of all four nodes, which had shown (26) |

None of the five promises was found broken.

| Run | First round, `b7543fc6`, at a load of up to 230 | Second round, `bb3cf2ca`, at about 120 |
|---|---|---|
| Ten chaos runs, two on MinIO | 19101 to 19110 passed | 19201 to 19210 passed |
| Namespaces with TLS; large writers under faults and with a paused store; `bench full-size` in two shapes | Passed. One hand-off in 59 was missed | Passed. One in 62 was missed |
| The simulator | 30,000 seeds from 19,100,001 passed | 100,000 from 19,200,001 passed |
| The script, with the old queries | 19112 and 19113 passed. **19114 failed on (28)** | 19212 to 19214 passed: 21 results exact |
| The script, with the new queries | **19117 and 19118 failed on (28).** On `79874453`, at a lower load, 19121 passed: all 14 exact, 716 hints granted | 19217 and 19218 passed: 16 results of 12 queries exact, 790 hints granted |
| Replaced inputs alone | On `79874453`, 19119 passed: 24 jobs failed by name, 15 were exact, 1,683 hints granted | 19219 passed: 12 failed by name, 9 were exact, 919 hints granted |
| Jobs that never fit | All ended, in 3 to 8 lives | All ended, in 3 to 6 lives |
| The same, on a store that takes 150 to 250 ms to answer | On `79874453`, **failed on (29)** | **Failed on (29)** |
| 44 tasks with too large a state | On `79874453`, the job ended. **Failed on (30)** | Passed, 1.2% under the meter |

28. **Three runs ended before a fault that they require had fired.** The overloaded machine finished so few jobs
    that no old bucket was swapped in, and no job failed on a replaced input. Every result that they did get was exact.
    The second round had the same limits, and a machine with less other work on it.
29. **One job that can never fit did not end by itself.** Its step makes small reads for ever. A request is allowed
    0.1 s, so on a store that is always slower, seven of its eight lives were put down to storage, and only its deadline
    ended it. The other nine jobs ended in 3 to 5 lives. This is **open**, and [the manual](../docs/internals/worker.md#running-out-of-time) states it.
30. **A job was charged 2.3% less than the platform billed,** over 248 attempts, while the manual promised slightly
    more. Four runs of small jobs were within 0.3%. The cause was **not traced**. The manual now says that a cost can be on either side.

An earlier trial of the new script, with no faults, failed on two mistakes of its own: it asked for the metrics at a
wrong path, and replaced inputs only after their job had ended.

The changed tests were read, and not run against broken code.

| Changed test | Verdict |
|---|---|
| Chaos's `RareEvents` waits for what the checker counts | As strict: the required counts, the patience and the checks are the same |
| `FaultTest`: the freeze is two tests | Stricter: the thaw must not come early, and the worker must then finish |
| `FaultTest`: the reset is two tests | As strict together: three failures in an endless cut, and no redial before a short one ends |
| `FaultTest`: the slowed worker; `InvokeTest.aRunOutlivesItsCaller` | As strict: the same bounds, and the fault now always comes before the work |
| `FaultTest`: one fault in five deals kills, not freezes | As strict about the order of phases. Each run now has a new process, so it no longer shows that order on a warm one |
| `WorkerIT`'s heartbeat is 3 s, not 1 s | A looser timing, but no assertion rests on it |
| `MisbehavingServerTest` expects a listing before the first delete | As strict: it still names every request |
| Reserved ports, and `PortTest` and `ProcessTest` run alone | No limit or assertion changed |
| The simulator's workers ask for hints, and `FailoverTest` is new | Stricter. A failover with the default remedies is in CI again, though only simulated, and with no partition |
| `TableFilesTest`: a small Parquet file is 8 tasks | Not a fault test. It follows the new rule |
