# One decision for the end of a stage

## Problem

On 10,000 workers, 0.6.0 had 90% of its scan done at 76 s and its result at 171 s. Five classes decided what to do at a
stage's end, each with constants that had been tuned on at most 3,000 workers. The run's timeline has grants, checkpoints
and endings, but no heartbeats and no reasons. So the causes below are inferred from it and from the code. Each has a test
in `EndingTest` or `MergeTest`.

### A healthy task was not split for 35 s

Task 3997 was cut at 110.5 s, with 30 s of its work left. Others were cut at 71 to 74 s, so the
cause was its own. Of the splitter's conditions, two could last so long.

- **It had not "paid its way".** An attempt was cut only once it had run for twice the price of stopping it. That price
  holds the worker's guess at its next save, which is up to three times its first. The 690 other tasks that missed the
  first round of cuts were due to save at 25 to 31 s, and most had committed at 28 to 36 s. This one's came at 45.0 s.
  Three times 17.5 s, and a restore, make a price of 54 s, and twice that is the task's age when it was cut. The rule was
  meant for yields. A cut stops nothing, so it no longer applies.
- **A request to cut was lost with its connection.** It was never repeated until the task had passed the cut. That would
  have had to happen twice here, so it is the less likely cause, but it was a fault too.

Four more tasks ran until 84 to 94 s. The store counted as full for 10 s after its last slow write, and pieces then had to
take two moves, which were priced at the worst of the rush. So pieces were 10 to 20 s long on an idle store.

### 1,163 needless backups, and 122 leases

The guess had been that those workers waited for the store. Of the leases that a remedy ended, 214 ended as silent and
only 4 as stuck. The backups lived for a median of 1.2 s, and 969 ended because the holder was heard or moved again. They
came at an attempt's age of 32 to 45 s, half of them on 25 of the 220 hosts, just when the collectors' share of the cores rose from
1 to 198. So they were mostly pauses of the collector after a worker's first flush, on hosts that were short of cores. A
silence counted as usual only once a quarter of all attempts had had one, and the leader never learnt from being wrong.

### Seven merges held the job for 31 s

Three rules met. A merge took all that a grant can list, up to 480 MB. The bound on requests left it one part, on a link
of 10 MB/s. And the wait for a merge that was a third done was 6 s plus twice the backlog over the store's rate. A wait of
31 s needs a rate of under about 160 MB/s, where the store had just moved 3.5 GB/s: its last few writers had been slow
for reasons of their own, and had set the estimate. The same estimate would have held back a flush of task 3997.
Nothing compared the wait with what the readers would take without those merges.

### One silent merger cost 12 s

Its backup fell silent too. A backup was withdrawn only at half of its holder's doubt, and each further remedy needed four
times the doubt of the last. An idle worker that had been cut off could also be given a task.

## The design

[scheduling.md](../docs/internals/scheduling.md#the-end-of-a-stage) describes it. An option has a gain in the job's
seconds and a price in workers' seconds, and a second of the job is worth a second of each of its workers. That needs no
constant, and means that a job never pays a larger share of its bill than it gains of its time.

- **A remedy is compared with waiting one more heartbeat.** Its gain and its price are weighed by the chance that such
  trouble passes, which is learnt from the job's last 32 cases. In the middle of a scan it can save only a slot's second,
  so it waits until the chance is small.
- **`Readers` is a rough copy of the planner's model.** The scheduler can't load the planner, and it needs only the
  difference that a merge makes. Merges are planned, and dropped, by the cut-off at which the readers end soonest.
- **The old design is not in `alternatives`.** It reached into the leader at a dozen places. It is in 0.6.0, and the model
  runs on it at the commit before this one.

## Figures

### Modelled

These are means over the seeds in the [fleet model](a-model-of-the-full-size.md), with 5% faults. Both columns have the
same planner and commit, so "before" is 0.6.0's policies and not 0.6.0. The model has no task like 3997. Its 10,000
workers took 122 s on those policies, where the fleet had taken 176.

| Scenario | Seeds | Seconds before, and now | The worst seed | Dollars, median |
|---|---|---|---|---|
| `night` | 8 | 60.9, 55.7 | 63.6, 57.7 | 4.01, 3.94 |
| `night --cloud` | 8 | 43.0, 40.6 | 44.6, 41.2 | 2.94, 2.93 |
| `week` | 3 | 215.5, 211.4 | 221.1, 213.8 | 19.44, 19.33 |
| `wide` | 3 | 122.5, 109.1 | 124.6, 109.8 | 22.96, 23.50 |
| `wide_full --cloud` | 2 | 98.3, 77.3 | 104.1, 78.1 | 19.54, 19.32 |
| `night --skew 0.8` | 4 | 70.9, 61.4 | 76.0, 62.3 | 5.10, 4.40 |
| `night --skew 1.4` | 4 | 52.7, **53.6** | 53.8, 55.5 | 3.75, 3.72 |
| `night --workers 300 --format gzip` | 8 | 72.4, 68.1 | 80.1, 79.0 | 0.34, 0.34 |
| `night --workers 300 --format parquet` | 8 | 37.4, **38.6** | 38.8, 40.2 | 0.27, 0.27 |

Two got slower. With the steep skew the scan's last task ends 2 s later, and I did not find out why. With Parquet, the
readers were left more segments. That store serves a twentieth of the requests that the settings declare, which is the
likely cause. In `wide`, backups of healthy workers fell from 553 to 47, and their ended leases from 51 to 5.

Each row below takes one thing out of `night`, with the same 8 seeds. Differences of under half a second are noise.

| Without | Seconds | The worst seed |
|---|---|---|
| Nothing | 55.7 | 57.7 |
| Splits | 77.0 | 94.6 |
| Early merges | 65.9 | 68.1 |
| Moves, backups, twins and giving up | 57.3 | 65.4 |
| Flushes | 56.7 | 58.3 |
| Sending hung writes again | 56.0 | 57.3 |
| Twins | 55.9 | 57.6 |
| Dropping merges | 55.5 | 57.1 |

So twins and the new copies of writes gain nothing that these seeds can show. The model also assumes that a copy gets
past whatever held the first try, and it sends no needless ones. Once merges are sized to end in time, dropping them only
guards against a bad case: in `wide_full --cloud` it cost 1.5 s over 2 seeds, so `Readers` is still too hopeful there.

While it was being built, a freeze as the result's stage begins added 0.5 s to `night --cloud --workers 1000 --faults 0`,
and one in a scan's last write added 0.5 s too. The old policies lost nothing to either, but were 2 s slower to begin
with. Two faults in turn have only a test.

### On real processes

`./mayfly bench stragglers --workers 160 --mbit 40 --scan 20s --formats csv --calm-runs 1 --runs 1 --faults 10% --seed 7`
ran without TLS on a machine of 32 cores, alternately on the commit before this design and on a version of it from before
the last prices of twins and merges were set. Every answer was exact. The first run had a busy host.

| Seconds | Before | With this design |
|---|---|---|
| No faults | 45.4, 37.1, 36.5 | 31.5, 30.9, 30.0 |
| 10% faults | 40.2, 38.1, 37.5 | 32.8, 31.8, 31.8 |

Nearly all of the gain is 6 s that the old rules waited for merges. Under faults the level of mergers had twins, which
shared that machine's cores and made it about 0.7 s slower.

### What stands in the way

On the modelled rig the store sets the end. A segment takes it about 0.85 ms for one write and one read, and 0.5 ms for each
megabyte. One last segment of 2.5 MB from each of 10,000 workers is therefore 21 s, against a goal of 12 s from the scan's
90% to the result, and `wide` takes 27 s. On the next night that stretch fell from 16.8 to 11.8 s, and from 10.4 to 8.1 s
with S3, against a goal of 7. The bytes written did not fall on the rig. What is left there is a planning task, a level or
a narrow stage of readers, the commit task and the publish. Readers that start before the scan ends were not built.

## Wrong guesses

- **Each suspect was credited with the whole delay of the job.** At 10,000 workers a second is worth so much that one seed
  gave up 548 healthy workers in a wave of pauses near the end. A stage waits only once for all of them, so the gain is
  now divided by their number.
- **A worker that was given up counted as lost.** The leader then never saw a long pause pass, and stayed hasty. It now
  looks for such a worker to dial in again.
- **A level of mergers was priced at 0.7 s, and the store's full rate of requests.** Merges were then dropped too readily,
  and the planned stages took 6 to 11 s in place of 3. It is 2 s and half the rate.
- **Quick merges in many parts.** Every part reads every segment, and the store's requests were the limit: 27,000 reads
  against 18,000, and no sooner.
- **Twins for every short stage.** A reader of an exchange is bound by requests, which a twin doubles. The expected loss to
  faults is about 6 ms for each task, and 128 reads take 29 ms of the store. So a twin is priced by its requests.
- **A merge that waits will take the slot that a scan gives up.** At the store's request rate the budget held merges back,
  and scans yielded for them up to 26,000 times. It is now 920.
- **No yields for merges while slots are about to come free.** The store then idled for the scan's last ten seconds, and
  the next night took 2.5 s longer.
- **A later first checkpoint,** at 46 s in place of 23. The leader's flushes took its place, and nothing was gained.
- **No flushes at all** wrote 9 GB in place of 13 on the next night with S3, and took 1.5 s longer.
