# Stragglers on real processes, and at a full store

## Problem

[The estimate](slow-and-lost-workers.md) had met its targets only in simulated time. It was also more
code than the rules that it replaced. And in [the run of 40 TB](real-size-runs.md), the splitter made
12,340 pieces while every worker waited for the store.

## A full store

The model was given a store whose writers share 1.6 MB/s for each slot, as in that run. In a second
variant, one in five of the writes that take over 5 s fails. An attempt in its last write has no input
left, so the splitter took its slot to be about to come free. It then cut every other task into pieces
of 1.5 s, each of which had to wait for the store.

| Option | |
|---|---|
| Suspend all remedies while many attempts await storage | The release did that. It needs a threshold, and leaves dead workers unhelped |
| Count the wait to write in the cost of a move | Chosen. The shortest piece, the lateness worth a cut and the doubt worth a move already scale with that cost |

| A scan of 170 s and two merges, 133 tasks, with turns to write | Seconds added | Attempts |
|---|---|---|
| Full store, before | 44 | 408 |
| Full store, after | 12 | 133 |
| Failing store, before | 107 | 686 |
| Failing store, after | 61 | 315 |

This was not run on real machines.

## What real processes showed

`./mayfly bench stragglers` runs the nightly SQL on eight workers with links of 40 Mbit/s, so that a few
cores can hold a scan of 20 s and a merge of 4 s. It strikes one worker in a chosen phase. Each of these
had been hidden by an assumption of the model.

- **A backup had no slot.** The model's gzip job had four slots to spare. With as many files as slots,
  the backup of a stalled worker waited until a peer had finished, and only then began its redo. With
  the model corrected, that added 35 s (65 at p95) to a job of 80 s. The leader now gives up on the
  holder, which frees its slot: 5 s (12).
- **A task that can't be split saved too seldom.** The model's gzip tasks had no state. Real ones saved
  once in 20 s, and with 37 MB the rule would give two minutes. They now save every 10 s. At first that
  added 37 s at a full store, so the interval is also at least five times what the last save took: 11 s.
- **A cold worker was given up 1.7 s after its grant,** for another cold one. Giving up only to free a
  slot now takes two moves of doubt.
- **One bad speed spoiled the forecast.** A crawler's own time left went into the stage's even finish,
  so splitting its work looked slow. A stalled one's did the same: 21 s at p95 in the model, and now 4.
- **Pieces were cut again as they began.** Speed was measured over the last three to six seconds, and a
  Parquet reader's position stands still while it fetches a row group. Speed is now taken over the whole
  run, from the first time that the position moved.
- **The crawler got the next stage.** It finishes last, and the newest idle worker is used first. One
  ran the planning task and then a merge, and added 24 s. It is now retired when its task ends. A
  crawler whose heartbeat was a little late had also been given up as silent, and so redialled and came back.
- **A crawl in the last write was left alone,** since it had no input left. It is now treated as a stall.

These are the seconds that one fault then added. CSV ran on an idle machine with three seeds, and each
case was compared with one calm run. The others ran on a shared machine with seed 1, before the last two
changes to how a crawler is retired.

| | Cases | Median | Worst | Goal |
|---|---|---|---|---|
| CSV, in the fetch, scan, last write and merge | 48 | 0.4 | 4.1 | 10 |
| The same with the earlier rules, two seeds | 32 | 0.9 | 7.5 | 10 |
| Gzip, in the scan and last write | 8 | 11 | 16.2 | 18 |
| Parquet, in the scan and last write | 8 | 7.6 | 24.1, for a crawl in the last write | 10 |

After those changes, that crawl added 5.4, 6.6 and 8.3 s.

## Ablation

Each rule was switched off in the model, with 10 or 20 seeds. Seconds are the median, with p95 in brackets.

| Rule | Without it | Outcome |
|---|---|---|
| Pieces sized by the lower quartile of the slots' gaps | With their mean, 0.2 s faster | Deleted |
| Running tasks yield freely in the last eight moves | No change | Deleted |
| A lead time of its own for cuts | No change | Merged with the shortest piece |
| A window for an attempt's speed | No change | Deleted |
| Refunds, a lifetime and a limit of two moves for bets | No change, once a bet ends when its task runs well | Deleted |
| Three ways for a backup to lose | No change with one: half the holder's doubt | Merged |
| The leader asks for saves once half a stage is done | Not run alone. The worker's own interval covers it | Deleted |
| Pieces sized by the gaps at all | 10,486 attempts against 424, when a third of the tasks are slow | Kept |
| Cutting a lost task before it starts again | A freeze in the last write adds 1.8 (4.2) s against 0.3 (2.0) | Kept |
| A backup overtakes when it is a second ahead | A stall in job code adds 8.2 (17) s against 3.8 (7.6) | Kept |
| Giving up on job code near the stage's end | A stall adds 14 (66) s against 3.4 (14) | Kept |
| Waiting before giving up | Short silences add 6.0 s against 4.1 | Kept |
| The margin of 15% | No change | Kept, since the model's speeds are steadier than real ones |
| Pieces of at least 1.5 moves | With one move, 0.3 s faster and a quarter more attempts in a short scan | Kept |
| Half a second of least doubt | No change with a quarter | Kept |

I also tried to treat job code like any stall, with four times the patience. That needs no constant of its
own and helps a true stall sooner. But a call of 30 s then added 37 s, where it had added 0.6.

`StragglerComparison 20` now gives these figures for the policies.

| Job | Trouble | Chosen | Wait for expiry | No backups | Only backups |
|---|---|---|---|---|---|
| Scan | 5% faults | 1.4 (3.0) | 1.8 (6.7) | 1.4 (3.0) | 1.7 (4.2) |
| Scan | A crawl | 0.3 (2.1) | 47 (50) | 0.3 (2.1) | 1.0 (2.6) |
| Scan | A stall | 0.7 (2.1) | 428 (429) | 0.7 (2.1) | 9.2 (65) |
| Scan | A call of 30 s | 0.3 (1.5) | 0.3 (1.5) | 48 (53) | 0.3 (1.5) |
| Short scan | 5% faults | 0.1 (0.3) | 0.3 (5.0) | 0.1 (0.3) | 0.4 (5.8) |
| Short scan | 40% faults | 2.2 (3.8) | 8.5 (14) | 2.3 (3.8) | 7.2 (9.7) |
| Gzip | A crawl | 6.8 (11) | 409 (510) | 7.0 (11) | 27 (56) |
| Gzip | A stall | 5.7 (12) | 560 (590) | 6.2 (12) | 35 (65) |
| Gzip | A stall in job code | 35 (65) | 560 (590) | 4.1 (8.2) | 35 (65) |
| Gzip | A full store | 11 (13) | 11 (13) | 79 (100) | 11 (13) |

## Faults in 40% of attempts

`bench nightly --slots 24 --faults 40% --faults-per attempt --waves 8 --task-time 10s` ran with three
seeds for each limit, all six at once on a shared machine. Before the last wave, a silent worker had kept
its slot for a whole lease, which came to an eighth of the work. It is now given up like any other.

| `--platform-limit` | Time against the ideal | Time in leases against useful work | Billed against useful work |
|---|---|---|---|
| 24 | 1.59 to 1.67 | 1.16 to 1.18 | 1.64 to 1.68 |
| 36 | 1.27 to 1.32 | 1.15 to 1.18 | 1.63 to 1.76 |

Most of the bill outside leases is zombies. 16% of attempts are cut off or frozen, for 32 s on average,
beside tasks of 10 s. Where the platform's limit equals the slots, no scheduler can reach 1.3.

A cut-off worker could learn from an object in the bucket that its lease has ended, and leave early. By
arithmetic that gives about 1.3 with no spare places. It was not built: it adds a kind of object and a
poll, does nothing for a frozen worker, and saves 0.2% of the bill at 5% faults.

## Job code that stalls, with no slot free

Its backup waited for a peer to finish. These are the seconds added to the model's gzip job, with 20 seeds.

| Option | A stall in job code | A call of 30 s |
|---|---|---|
| Wait for a slot | 35 (65) | 24 (28) |
| Give up on it, the first time only | 5.7 (12) | 34 (39) |
| A peer yields its slot to the backup | 24 (57) | 23 (27) |
| **The same, and the backup overtakes by time** | 5.8 (9.1) | 23 (27) |

A yield loses no work, and the peer is held up for about as long as the straggler is anyway. That alone
helped little. A backup overtook by position, which says nothing in a gzip file, so the stalled holder kept its
slot and the peer waited. A backup now overtakes once it is not behind and has run well for a move longer than
the holder's unsaved work took. The last row was measured with both rules; the rule by position was then
deleted, which gave 4.2 (10.5) s against 35 (67) on 12 seeds. None of the model's other 99 cases got worse by
over 0.6 s at the median. A long call now adds 3.6% to that job's bill, where it added 1.8%.

Where positions are mute, a backup that is much slower than its holder can overtake before it reaches the
call, which is then made again. This change ran only in the model and the simulator.

## Still open

- A silent worker still costs a short stage a second to notice, plus the work that it had done. Only
  running every short task twice would avoid that, and merges are limited by the store.
- One good heartbeat clears an attempt's lag, so a worker that crawls in bursts is noticed late.
- The model is about 710 lines with 14 constants. The release's rules were 469 with 16.
