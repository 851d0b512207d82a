# Saving large state: whole, or as changes

## Problem

A task that outlives its worker pays for its state twice: in every checkpoint, and in every restore.
Saving changes makes the first cheaper and the second dearer, since a restore replays them all, so
arithmetic does not settle it. The worker's checkpoint intervals and hand-off margins had also never
met a real ten-minute cap.

## Measurement

`./mayfly bench long --duration 25m --lifetime 10m --state-mb 512`, once. One task totals 268 million
events over uniform keys, which is the worst case for changes. Workers have Lambda's 625 Mbit/s. The
four ways ran at the same time, because the machine was shared (load 25 to 350) and pacing never
catches up: even the uncapped task took 3% longer than its 1,500 s. All four answers were exact.

| | Seconds | Against no cap | Checkpoints | Storage writes |
|---|---|---|---|---|
| No cap, changes | 1,549 | | 60 | 523 |
| Capped, changes | 1,574 | 1.016 | 52 | 486 |
| Capped, whole | 1,608 | 1.038 | 21 | 872 |
| Capped, changes, two kills, a freeze and a silent cut | 1,668 | 1.077 | 100 | 631 |

## Choice

Changes. Both ways meet 1.05, but changes lose less than half as much time, make 44% fewer writes,
and checkpoint two and a half times as often, so a kill loses less. The example rewrites everything
once the changes add up to twice the state, which bounds a restore.

The advantage needs long lives. With 64 MiB, a 40 s life and a 100 s task, both ways took 1.055 times
the uncapped time, and missed. That is nearly twice the state for each second of life, and three
hand-offs in 100 s. The benchmark's short default was then set to 32 MiB, the full run's proportion.

## What the run said about the margins

The six hand-offs were committed 18 to 70 s before the cap; up to 60 s of that is deliberate jitter.
None ran out of time, and each successor had its grant within 20 ms. The pacer was left as it was.

At 5%, the task's seven attempts drew one fault, so the benchmark injects three more. No late commit
was refused in the long run: both zombies learned that their lease was gone before they sent one. The
short run refused one.

## Progress during a save

Heartbeats showed progress only when a whole object or part had been stored. Eight 8 MiB uploads share
the link, so below about 2 MB/s a saving worker would look stuck for the 30 s that end a lease. Bytes
now count as they leave. This came from reading the code. An attempt to provoke it, with 256 MiB at
8 Mbit/s, did not: the task kept stepping while it uploaded. It committed only one checkpoint in
200 s, before and after the change, and the cause of that was not looked into.
