# Checking the upkeep of tables

Expiry, drops, groups and transactions were the first code that deletes a table's files or shares a commit. A model that wrote none of it listed
the promises, read the code behind each, and tried to break it as a user of a running cluster. None of these faults was released.

| Promise | Result |
|---|---|
| Only files that no kept snapshot names are deleted | **Broken** (1) |
| A key commits at most once, in a group too | **Broken** (2) |
| The writes to a table are serializable | **Broken** (3) |
| Another engine's table is read whole, or refused | **Broken** (4) |
| A user sees nothing beyond their grants | **Broken** (5, 6). It held for transactions, expiry and the REST catalog |
| A keyed file goes on where it stopped | **Broken** (7) |
| A job pins what it reads | Held for a queued job whose table was dropped. If the leader also restarts before its first task, it meets a conflict instead |
| A cancelled or denied insert leaves no row, and all who wait share a try | Held |
| A dataflow's append is judged as SQL's is | Held for five racing sends of three keys, which read their own table |
| Erased rows leave the bucket | Held in 12 cases, by a search of every object, with Parquet and Avro unpacked |
| `accept-loss` rebuilds a true state | Held after an old log, an old bucket, and an empty log past 2,100 commits, each followed by repeats and an expiry |

## The faults

Each is fixed. Its script or test showed it before the fix, and not after.

1. **A second expiry after a roll-back deleted the current snapshot's files.** To save reads, an expiry asked only the kept snapshots that border on expired
   ones. Once an earlier expiry had taken the middle of a branch, its tip bordered on nothing. It now asks every kept snapshot.
2. **A transaction of two inserts into one table doubled other users' inserts,** 149 of 578. It took their offers along and did not say so, so they committed again.
3. **A transaction that copied a table and renamed it missed 20 of 29 rows** that were inserted meanwhile. Of the writes with no commit stage, a rename, a grant,
   a revoke and a change of owner were not compared with what the transaction had read.
4. **A list of manifests that was cut between two blocks read as a shorter one.** It is now [compared with the snapshot's totals](other-engines-tables.md).
5. **A write's error showed the location behind a view,** for plain files as well as Iceberg. I expected this of queries, but the gateway already hid theirs. A write gave
   the refusal a place in its SQL, which made it public. Hiding every such error would also hide users' own mistakes, so it keeps no place only if the statement reads others' entries through a view.
6. **`optimize … WHERE` told a salary to a user with only `INSERT`,** in 20 questions. It was denied if it had work, and succeeded if it had none.
7. **A keyed file that dropped its staging table could not be sent again,** and the refusal advised a new key, which would have doubled its rows.

## Under faults

In three runs of 100 to 150 s, 19 clients sent inserts, updates, merges, transactions, replacements, refreshes, compactions and expiries, 1,411 requests in all. Meanwhile 5% of invocations went wrong,
and the leader, the store, the gateway or the host was killed or paused 19 times. No row was lost, halved or doubled, the reads were in one order, pyiceberg read the
same rows, and dropping the schema left no object of its jobs. In each run one transaction used up its ten tries on a busy table, and changed nothing.

Reading and aimed probes found all seven faults, and random load found none. The first run had fault 1 in it, and so did 588 random steps with 97 roll-backs and 97 expiries by age, and both passed.
So these runs are weak evidence. They used only the bundled store.
