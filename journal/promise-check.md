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
| SQL's hand-written expectations | None has changed since its first commit, and cases were only added. Edits before that left no record, so the values were read against `docs/sql.md`, and agree |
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
`everything`. The last row is the finished product.

| Commit | Six chaos scenarios | The second check | 100,000 simulator seeds |
|---|---|---|---|
| `2a50860` | 7101 to 7106 passed | Seed 103 failed on (2), (3) and (4) | |
| `f6b7aba`, with the fixes | | 104 passed: 23,441 requests, 1,412 jobs | |
| `0f76947` | 9201 to 9206 passed | 106 passed: 16,233 requests, 906 jobs | From 500,001: none failed |
| `7002553` | 9301 to 9306 passed | 107 passed: 15,690 requests, 861 jobs | From 700,001: none failed |
| **`a638354`** | 9401 to 9406 passed | 108 passed: 16,788 requests, 935 jobs | From 900,001: none failed |

Runs 107 and 108 each had one stray file of kind (3). The script prunes within seconds of publishing,
and its store is set to apply writes late (`lateWrite` 0.005).
