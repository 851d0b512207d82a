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

At b732f9a6, 139 of the 142 were right in one run, without their controls. `date_diff` differs because Trino is wrong. One needs an unpacked release, and the killed dbt run has a replacement.

## What the fixes cost

5d22c275 and b732f9a6 ran alternately, [as before](checking-the-first-fixes-of-the-sixth-release.md#what-they-cost).

| | 0.5.0 | With the fixes |
|---|---|---|
| `bench full-size --size 10GB`, s | 13.9, 12.2, 10.8 | 12.7, 11.8, 12.2 |
| A one-row `INSERT`, ms | 1,043, 1,043, 1,085 | 1,265, 1,252, 1,114 |
| A sum of those rows, ms | 1,738, 1,674, 1,646 | 1,832, 1,679, 1,676 |

The insert's median is 20% slower, which is about what the first fixes cost alone.

## What testers of fixes found

Testers, which are models, read each batch of fixes and tried to break it. In the second batch, 11 of 27 finds were regressions. Four commits that mended some of them had no time for a full run of the tests, and landed with the third batch.
One of those four did nothing, and its test passed without it. It was [fixed anew](bugs/resent-commits-are-refused-after-a-restore.md).

In the third batch, three new testers made 8 finds, and four testers of fixes made 16. Of those 16, 11 were regressions, mostly new refusals or waits. Each find's script passes now, but some have a part that is left.

| Report | What it was |
|---|---|
| The first form of the table checker said that a snapshot had rows which its table never had | It held the first and third of three inserts that committed in one group. That checker takes their order from the log, which gives none |
| `GrowthTest` passed its limit of 120 s once | Its thread was in `fsync` when it was stopped, 95 s after it began to restart a member. The machine's disk had probably stalled. Nothing was changed |
| Hiding whether a table exists, by denying what was "not found" | The first form of the checker then reported four denials with no cause, so it was undone |
| Refusing a trusted user while the store is down | It stopped `user add` after `init`, which the manual allows, so it was undone |

## Leads that nobody has followed

The testers, which are models, left these.

- Rolling forward to an abandoned snapshot may not count as newer work.
- Writes stalled once for 31 s after an upgrade, on a loaded machine.
