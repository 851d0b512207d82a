# Levels

## Problem

Four numbers named the formats of the log, snapshots, plans and the workers' protocol, and each had its own check. Clients stated
nothing, so they were told apart by the JDK's `User-Agent`. Two releases could never run together.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| How many numbers | One, which starts at 5, above all four old ones | One for each format, whose combinations nobody would test |
| Where the level is | It is the format field of each entry and snapshot, which every earlier release already checks | A new field, which they would skip |
| Who checks a raise | The log checks the jobs. The leader asks the members, and remembers older callers for 20 s | Logging each member's and gateway's release, which a lost gateway would never take back |
| Telling gateways from clients | Not at all. Any older caller holds the level down, and is named | A role in the header |

A member that goes back to an older release after it was asked stops at the record, and says why.

## The step from 0.4.0

0.4.0 knows no levels and 0.5.0 lacks its rules, so they never share a log. The members' handshake has a new version, and a
restarted member waits for both others, so no leader arises until all three run 0.5.0 or an operator overrides that. The
[entry with the translated state](translating-an-old-log.md) stands for the record that raises the level: it needs every job to have ended, and
until it is logged 0.4.0 can go on. It is written without being asked for, since 0.5.0 can do nothing at the old level.

[Upgrades with jobs running](upgrades-with-jobs-running.md) builds on this.
