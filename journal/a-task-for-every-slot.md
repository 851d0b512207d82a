# How many tasks a scan starts with, and how many steps follow it

All figures are **modelled,** on [the fleet model](a-model-of-the-full-size.md), unless they say otherwise. They are medians, and
seconds from the command's launch, of which 5.2 are always the command's own.

## Problem

A scan started with at most 4,096 tasks, and further slots waited for splits. On 10,000 real workers, 5,900 slots stood idle for
10 s, and then 3,400 tasks each had to save in order to be cut. The cap was there because a later round of planning could make only
8,000 tasks, and a scan that waits for a small table is planned in such a round. That limit was only a constant: 32,000 tasks take about
4 MB of a checkpoint's 24.

## Lifting the cap

These are on 0.6.0's policies, with 20 seeds and 12.

| The scaled week, on 10,000 workers | 90% have a task | The scan's 90% | Splits | Launch to result |
|---|---|---|---|---|
| At most 4,096 tasks | 14.0 | 76.6 | 16,089 | 125.2 |
| One for each slot | 6.6 | 73.1 | 4,743 | 122.5 |

That is far less than the 6 s that the idle slots suggest. The rig has 45 workers on each host of 8 cores, so workers that all
start at once wait for cores instead.

## The wrong guess: a task for every slot is always best

With only the cap lifted, a table of 400 GB on 10,000 slots took 31.5 s in place of 22.1, and cost $1.27 in place of $0.71, over 4 seeds. Its tasks
read for half a second each. Each also makes a read and a write, and leaves a segment for somebody to read, which together take
0.8 ms of S3's rates. So the old cap had been hiding a missing rule. The time of `n` tasks is about `work / n + 0.8 ms × n`, which is
least at `n = √(work / 0.8 ms)`.

To check that, the cost of a task was scaled both ways. These are on 10,000 slots with S3, on an early form of the new decision for a
stage's end, with 8 seeds.

| Tasks, against the rule's | 40 GB | Dollars | 400 GB | Dollars |
|---|---|---|---|---|
| Ten times, or all slots | 23.5 | 0.83 | 25.1 | 1.25 |
| Twice | 16.2 | 0.22 | 24.6 | 1.08 |
| **The rule: 795 and 2,512** | **13.3** | **0.13** | **20.5** | **0.49** |
| Half | 13.4 | 0.09 | 19.5 | 0.37 |

Half as many would do as well or a little better, probably because each worker is also a chance of a fault. The rule was kept as it
is derived, since it needs no constant of its own and follows the operator's rates. It changes nothing up to about 60 slots, where
the least size of a task already decides, nor for the main job's runs.

## One round for a level and its readers

After a large scan came a planning task, a level of mergers, another planning task and the readers. The second only confirmed
what the first had assumed in order to choose that level. Totals of a fixed size can only shrink, so the first now plans both, and the
readers find their ranges in the level's list of segments. It still measures where rows don't shrink, where a further level may pay,
and where one bucket is hot, since only the mergers' finer buckets could divide that.

By itself that took the 400 GB from 20.5 to 20.1 s, over 12 seeds. The fleet measured that step at 0.27 and 0.29 s. It gains nothing in a
run that needs no level.

## A level was taken for a scan

Modelled timelines showed exactly half of a level's mergers giving their tasks back. A level has no declared inputs, since its payloads
list its reads. So the leader's budget of reads took it for a scan of small files, and halved it at its first burst of requests. Each
merger that yielded passed all its groups on twice. The budget now leaves alone a stage that was planned while the job ran and can't be
split. By itself that took the 400 GB from 20.2 to 18.5 s, over 8 seeds. With 50 million accounts on 1,000 workers, the next night went from
75.6 to 68.5 s over 4 seeds, although its worst seed rose from 79.9 to 83.7. The usual next night on S3 did not change.

## What was not changed

| Idea | Found |
|---|---|
| More readers, by pricing a row at 150 ns and a result at 1 µs in place of 100 and 400 ns | The next night took 0.5 s less on 1,000 workers with S3, and 0.6 s more on the rig. With 250 ns and 1.5 µs, small workers took the same. The readers are bound by requests, and each further one reads every segment, so an idle fleet is of little use to them |
| The same with 200 ns and 3.5 µs | It gained 1.1 s, but only while the model itself wrongly charged 3.5 µs. A real task wrote 1.15 million results, from 3.1 million rows, in 0.9 CPU-seconds, where the planner expects 0.8 |
| No first planning task either | It took 0.1 s on one real machine and 0.3 to 0.6 s on the fleet. Without it the plan can't know whether 90 or 2,500 segments are left, which decides on a level |
| Stored parts that pass by the level | They are 7 million of its 150 million rows or more |
| Less compiling in a cold worker | On one real machine it compiled for 1.1 s and collected for 0.13 s, and scanned 1.9 GB in 24.7 s against a limit of 24.35. So with a core of its own its link is full almost at once, and the 2.5 s and 0.6 s are the rig's |
| More invocations than slots, to outrun slow starts | The platform's limit is the leader's, so they would be refused |

The longest single step after the scan is now the commit task. It is about one CPU-second of cold code, measured on one machine, and so
about 2 s on a worker of 1 GB. Only a worker that has run that code before the last stage ends can save it.
