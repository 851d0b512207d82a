# Slow hosts at a job's end

## Problem

[The fleet](where-the-time-goes/with-the-redesigns-whole.md) took 12.2, 12.0 and 18.2 s from its scan's 90% to its result, in the week, the next night and on 10,000 workers. The goals are 7, 7 and 12.
The plan had been to widen the result's stage, run it twice, warm its code and plan it early. The fleet's timelines pointed elsewhere.

| The result's tasks, in seconds | The week | The next night | 10,000 |
|---|---|---|---|
| Least, median, 90% and most | 0.9, 1.4, 2.1, 3.5 | 1.4, 2.1, 3.2, 6.2 | 0.7, 0.9, 1.3, 2.5 |
| Correlation with their host's slowness in the scan | 0.64 | 0.60 | 0.42 |
| The most, on the quicker half of the hosts | 2.2 | 2.7 | 1.7 |
| The expected most if each also ran twice there, at no cost to the store | 1.9 | 2.1 | 1.3 |

These tasks are equal, and ran on hosts that were nearly empty. So the hosts themselves were slow, and stayed so for minutes. Two of the leader's rules then sought them out.
A narrow stage was spread over as many hosts as it could be. And idle workers were let go oldest first, which kept those that had finished last.
The scan's last tasks were on the same hosts. They had been cut to *read* until the even finish, and then took two or three seconds more to pack their groups.

On 10,000 workers, an interrupted task waited 4 s for a slot at the median and 13 s at the 90%, because merges went first and there were always more of them.

## The model was right by accident

[The model](a-model-of-the-full-size.md) had been within 1% of all three totals. But its slowest host was a third slower where the fleet's was three times, and its commit and its store were slower than the fleet's. It would have shown no gain from any of this.
Its hosts now have other tenants, which come and go over two minutes, its committer is warm, and its store is two to three times as quick. These were **fitted** to the next night's stages.

| Seconds, with the old policies | Next night, measured | Modelled | Week, measured | Modelled | 10,000, measured | Modelled |
|---|---|---|---|---|---|---|
| The scan's 90% to its last | 2.4 | 2.4 | 2.4 | 3.6 | 6.9 | 7.0 |
| From there to the last merge | 1.2 | 1.9 | 3.6 | 2.7 | 2.1 | 2.4 |
| To half of the result | 2.9 | 3.0 | 2.5 | 3.4 | 3.9 | 2.2 |
| To all of it | 4.2 | 3.9 | 2.0 | 2.9 | 3.3 | 0.7 |
| To the publish | 1.2 | 1.3 | 1.7 | 1.4 | 2.0 | 1.0 |
| From the launch | 53.9 | 52.1 | 210.5 | 207.9 | 100.7 | **82.0** |

On 10,000 workers the model is now too hopeful by 19%. Of those 19 s, 13 come before the scan's 90%, where the fleet had a cold leader and hosts with no core to spare.

## The design

[scheduling.md](../docs/internals/scheduling.md#slow-hosts) describes it. A host's slowness is the worst of three ratios to its stage's median: the time that a unit of progress takes on the clock, on a core, and on a core or in its queue.
The clock alone says nothing where links set the pace. It is counted from the mean of all hosts, so uneven tasks can't make a cluster's only host slow.

## Figures

### Modelled

All have 5% faults, and workers of 1 GB where the fleet had them. The seeds of one scenario differ by about a second, so differences of under 0.3 s are noise.

| Scenario | Seeds, before and now | Median seconds from the launch | The worst seed | The tail, mean | Dollars |
|---|---|---|---|---|---|
| `night` | 10, 12 | 51.9, 46.3 | 54.6, 48.1 | 12.5, 7.2 | 2.00, 1.98 |
| `week` | 5, 4 | 209.1, 201.5 | 211.2, 203.4 | 14.0, 8.8 | 9.98, 9.92 |
| `wide` | 4 | 81.7, 80.6 | 83.1, 81.2 | 13.3, 12.4 | 21.62, 21.51 |
| `night --cloud` | 6 | 45.6, 39.6 | 49.6, 40.2 | 13.8, 6.3 | 1.68, 1.66 |
| `night --skew 0.8` | 4 | 53.1, 48.8 | 57.9, 51.4 | 14.0, 9.2 | 2.07, 2.06 |
| `night --skew 1.4` | 4 | 49.3, 45.9 | 54.5, 49.0 | 12.4, 8.6 | 1.92, 1.90 |
| `night --workers 300 --format parquet` | 8 | 30.6, 29.0 | 33.9, 31.3 | 6.6, 5.5 | 0.27, 0.27 |
| `night --workers 300 --format gzip` | 8 | 71.2, 67.8 | 90.5, **93.1** | 19.1, **19.0** | 0.35, 0.35 |
| `night --cloud --workers 16` | 10 | 33.9, **33.7** | 39.4, **39.5** | 4.7, **4.7** | |

The bold ones gained nothing. A gzip file can't be cut, and 16 workers leave no choice. `--cloud` gives each sandbox the slowness of one of the rig's hosts, and nobody has measured that on Lambda.
No goal for a tail is quite met.

One seed of `wide --cloud --workers 30000 --store-times 3` took 80.6 s, with a tail of 18.1 s, and took no lease from a healthy worker.
The leader was 29% of that run's profile, and its reviews and forecasts 7%, or about 7 s of a core. A review looks at a sample, and at each other attempt once for each heartbeat.
In an earlier run of 30,000 on crowded hosts they had been 14%, before events could prompt only so many forecasts and merges kept their own totals.

Each row below adds to the last. These are mean seconds from the launch, over 8 to 12 seeds of `night`, 5 of `week` and 4 or 5 of `wide`.

| | `night` | `week` | `wide` |
|---|---|---|---|
| Before | 52.1 | 207.9 | 82.0 |
| Tasks go to hosts that are quicker than the median | 47.8 | | |
| Idle workers on slow hosts go first | 47.6 | | |
| Tasks go to the quickest hosts of all | 47.2 | 203.2 | 84.6, with one seed of 90.9 |
| A slow host's tasks are cut to end early | 47.6 | | 81.2 |
| The slowest hosts get no last pieces or merges | 47.3 | | 82.2 |
| A merge that ends after the scan is followed up at once, and not at the next review | 47.1 | | 81.7 |
| A merge's start is priced at 0.7 s in place of 0.4, so the last round is not begun | 46.9 | 202.8 | 81.4 |
| Lost tasks go before merges | 46.9 | 203.3 | 81.4 |

So the choice of hosts is nearly all of the gain. Emptying slow hosts ends the scan 0.6 s sooner in the night, 1.5 s in the week and 5 s on 10,000 workers. Merges take most of that back, since the store still has the same segments to pass on.
Putting lost tasks first gained nothing that the model can show. It stays since the fleet's last tasks had waited for that reason.

| Alone | Without | With |
|---|---|---|
| A twin for a task that outlasts its peers, with `--workers 1000 --trouble crawl@result`, 8 seeds | 49.2 s, and 57.5 at worst | 46.8 s, and 48.0 |
| The same with `freeze@result`, which a backup already mends | 46.5 s | 46.5 s |
| Letting a wide scan's workers go after 0.2 s, 12 seeds of `night` | $2.00 | $1.98, in the same time |

Killing half of 100 workers halfway through a calm `night --cloud` added 6.2 s over 4 seeds, of which about 6 s were unsaved work. That needed no change.

### On real processes

Every answer was exact. `./mayfly bench stragglers --workers 36 --hosts 6 --mbit 40 --scan 15s --formats csv --calm-runs 1 --mishaps half_killed --tls=false --seed 7` ran three times on a quiet machine of 32 cores.
Killing half of the workers added 4.1, 3.6 and 2.4 s to calm runs of 21 to 23 s, where the unsaved work was 3.4 to 3.5 s. The goal was 3 s beyond that work.

The first form of `--mishaps slow_host` stopped one host's workers for three quarters of every 100 ms. **The leader did not notice.** They kept their links full, used the usual processor time, and a stopped process waits in no queue.
That host still got two of the result's 16 tasks in all three runs, which added 1.2, 1.1 and -0.3 s, against 1.6, 1.8 and 0.4 s with host speeds and late twins taken out. Those differences are not this design's doing.

The mishap now puts the host's workers on one core with two busy neighbours. It ran once, with 24 workers of 16 Mbit/s on four cores of a busy machine, so it shows only that the mechanism fires.
That host's scans ended 1.2 to 1.9 s before the others', it got none of their pieces, and four of the result's tasks got twins, as many as that host had.

## What lost

| Idea | Modelled |
|---|---|
| Late twins for merges and their scan too | 1.2 s slower on `wide`, with 14,000 more reads |
| Twins for the whole result's stage, from its start or once a tenth or half has finished | 47.5, 47.6 and 47.6 s against 47.6, and up to 2,900 more reads. The fleet's times promise 0.3 to 0.6 s, and its store would take about as long for those reads |
| A wider result, by pricing its rows four times as high | The planner seldom chose another width, since each reader adds requests, and the time did not change. A table would also get more and smaller files |
| Cutting a slow host's tasks by its recent speed, and before any slot is about to be free | 3.7 s slower on `wide`, with 7,800 splits in place of 4,900 |
| Ending the scan sooner, with less grace at a full store | The scan's last task ended 2 s sooner on `wide`, and the result no sooner |
| Earlier or later last flushes, longer pieces, shorter merges, and other guesses at the readers' pace | None gained over 0.3 s in two scenarios. Shorter merges gained 0.8 s on `wide` and lost as much in the week. Later flushes wrote 7% less in the week, and took 0.3 s longer |

Planning early, warming the planner and the result's code, and readers that start before the merges end were **not built**. Planning took 0.3 to 0.9 s on the fleet, and a result's task compiled for 0.1 to 0.4 s.
So they could gain about a second together, and need new records or a rehearsal on the worker.

## What stands in the way

The modelled night has 2 s for the scan's last tasks, 1.3 s for merges, 2.6 s to plan and write the result, and 1.3 s to commit and publish. The week has a further round of merges, since each of them writes all seven days' groups.
On 10,000 workers the store is full until 4 s after the scan's 90%, and three rounds of 1.3 s follow on links of 10 MB/s. The bytes written did not fall.

Idle workers were 2% of the week's bill, and the scan's own seconds 97%. So the bill can only fall with the scan's time.

## Wrong guesses

- **That about 385 merges at once were a limit.** Both the fleet and the model stood at that number. It was only what the segments called for.
- **That every forecast counts towards the pause between those that events prompt.** A review that gave a task up then kept it from being split before its next grant, which an older test caught.
- **That what is usual should fade with time.** In the first try at 30,000 workers one host ran on alone for 45 s. The other hosts' workers had been let go by then, and the result's stage took 17 s, most likely on that host.
  A wide scan now keeps 256 workers for its readers for 15 s, and what is usual fades only as new measures come.
