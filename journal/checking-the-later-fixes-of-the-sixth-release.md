# Checking the later fixes of 0.6.0

## The table checker

It now lives in `verify/table-checker`. Its model had to learn that a roll-back restores columns, and so must know which commit made a snapshot.

| Guess | What happened |
|---|---|
| A snapshot is known by its rows | Two snapshots can have equal rows and other columns |
| The folder of its list of manifests names its job | Seed 8201 passed. Seed 8202 gave 240 false reports, because an expiry rewrites that list, and because the log gives the inserts of one group no order |
| The same, unless an expiry wrote the list, and a group is ordered by the snapshots that were read | Both records pass |

A second reader found that another change had [made it weaker](bugs/long-read-hides-a-stale-refresh-from-the-checker.md), and mended that.

## A test that raced

`GatewayFaultsTest.realClientsLoseAndDoubleNothingThroughKilledGatewaysAndAKilledLeader` failed at a load average of about 100. It saw an insert running and then killed the gateway, but by then JDBC
was sending the first request of the next statement, which that driver never repeats. The writer now begins no statement between that look and the gateway's return. Its assertions are unchanged.

## The testers' scripts

At a73c3fae, 138 of the 142 were right. `date_diff` differs because Trino is wrong. One needs an unpacked release, the killed dbt run has a replacement, and the job of the first clock waits.

## Fixes that wait for a full run of the tests

Testers of the fixes, which are models, found regressions in keyed files and retries. These commits are in the history, but their changes are not in the tree.

| Commit | What it does |
|---|---|
| 5f3e9ead | Lets a retry past its own result, and past upkeep |
| 383d7583 | Stops a file that deletes after its insert from loading another day, and undoes the refusal of leftovers, which stopped sound files |
| 30727654 | Runs a lost commit again under its key. Its test has not been seen to fail |
| 68c6f218 | Adds marked tests for open bugs |

Three finds have no fix yet. A read under a fast clock raises `pastMs` for the whole cluster, where it could be kept for each table. A retry that reads its table skips the check for newer rows.
A restore misses the move of a table that was then replaced.

A second reader found four checks too loose. `DamageTest` no longer reaches the client's check of a put's checksums. `TableLosses.doubtful` holds for an empty stream.
The table checker's `would_undo` accepts any step on the table, and its `was_away` does not read the refusal.

## Leads that nobody has followed

The testers, which are models, left these.

- Four jobs on lives of 8 s failed because a step and its checkpoint did not fit, with a link of 16 Mbit/s that `--link-mbit` stated rightly. The machine was overloaded, and there was no control.
- Instants as the keys of a map print other digits in different clients, and Python raises `OverflowError` outside the years 1 to 9999.
- In dbt, widening a sort or partition column fails, as does a snapshot with `hard_deletes` and a `DATE` as its `updated_at`.
- `mayfly wait` on the queued statement of a killed dbt run may overwrite the retry's rows.
- By reading, `OtherManifests` may refuse a sound table with an expired parent and an older tagged snapshot.
- By reading, an expiry after a roll-back may drop kept work whose snapshot stays, and `Secrets.generate` leaves `users-seen` behind.
- By reading, a restore may return a view that was given away and then replaced to its former owner.
- The tester of the engine found no wrong rows in 975 queries of other engines' tables, or in 26 with hot keys. It reached no bundle and confirmed no spill.
