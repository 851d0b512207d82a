# From the scan to the table

## Problem

With [one decision for a stage's end](one-decision-for-the-end.md), the modelled next night still took 11.8 s from its scan's 90% to its result, and 10,000 workers took 27 s. The goals were 7 and 12.
The [fleet model](a-model-of-the-full-size.md) was given a line for each second. It showed the store full for the night's last 14 s, and for most of the wide run's last 70.

A fleet then ran a94d8e7d with 5.7 TB, all seven days' groups and 3,000 workers of 1 GB. Its tail was 28.7 s, for other reasons:

| Measured on the fleet | Assumed |
|---|---|
| An early merge's task read 3.4 MB a second, and spent a quarter of its time in the collector | 17 MB |
| A level computed for 190 ns a row. With the store's rates it was given 128 of 3,000 slots, for 8.9 s | 100 ns |
| The result had 32 tasks of 5 s, on 0.58 of a core each | A whole core |
| No merge began in the scan's last 5 s, probably because a run of slow writes on starved hosts had passed for a full store | |
| On 10,000 workers, the last stages made over 4,000 reads a second, by arithmetic | 2,200 in the model |

In a rehearsal on six hosts, the result's last tasks all waited for cores on one host, and ended 4 s after the median.

## The least that the store allows

Workers can't reach each other, so each must write one last segment, and somebody must read it. On the modelled rig that takes 0.85 ms, and 0.5 ms for each megabyte. These figures are by arithmetic.

| | The next night | 10,000 workers |
|---|---|---|
| One segment each, with all its groups | 8.7 GB, 7 s | 40 GB, 28 s |
| With one flush in time that the store had free: the last round | 4 s | 19 s |
| What the model's store did in all, before | 16 s | 68 s, of which 31 s were requests to read |

Two or three steps must follow, since no reader can take thousands of segments. Each costs about 0.7 s in latencies, and on links of 10 MB/s about 2.5 s. So on that store no design meets 12 s on 10,000 workers, and the night can just meet 7.

## The design

[scheduling.md](../docs/internals/scheduling.md#the-stores-queue) describes it.

- **The store is one queue,** and the forecast says when it will be empty. Before, a stage whose 3,000 last writers queued for 15 s counted as about to end, and got merges of four parts that filled the store with requests.
- **A merge's shape follows from that time.** If `n` segments with `X` bytes are merged in batches of `B` bytes and `k` parts, a part takes `B / (k × rate)`, the requests take `k × n` reads, and the outputs cost `X / B` further segments. Their sum is least when the three are equal.
- **Merges go on after the last task.** A merge is dropped only if it is slower than the merges that could still be planned, and no longer whenever the planner's own level seemed quicker.
- **A task may end late while the store is busy.** A cut makes two more segments.
- **Totals are merged bucket by bucket,** where they are fetched faster than a core adds them.
- **The planner prices totals at twice the usual row,** and by the worker's share of a core.
- **A narrow stage looks through 512 idle workers** for an empty host. The newest had finished last, and so sat on the slowest hosts.

## Figures

### Modelled

These are means, with 5% faults. The commit and the publish changed too, so the first figure is the one that this work explains: when the result was written, in seconds from the submit.
Both columns have the fleet's 205 ns a row. "Twice the store" is `--store-times 2`, which is nearer to what the fleet showed.

| Scenario | Seeds | Result written, before and now | From the launch | The worst seed | Dollars |
|---|---|---|---|---|---|
| `night` | 20 | 46.9, 44.5 | 56.7, 53.7 | 65.0, 56.2 | 3.93, 3.84 |
| `night`, twice the store, 1 GB on offer | 8 | 46.4, 44.0 | 58.1, 53.7 | 59.5, 55.4 | 1.97, 1.98 |
| The fleet's job of 5.7 TB, likewise | 4 | 52.6, 48.6 | 63.0, 58.5 | 63.6, 59.5 | 1.99, 2.01 |
| `night --cloud` | 8 | 33.5, 32.5 | 41.1, 39.5 | 41.5, 40.2 | 2.95, 2.94 |
| `week` | 2 | 202.8, **202.9** | 212.5, 212.2 | 214.1, 212.5 | 19.36, 19.32 |
| `wide` | 3 | 103.9, 92.0 | 111.9, 100.5 | 116.7, 101.7 | 23.52, 21.57 |
| `wide`, twice the store | 2 | 82.6, 79.9 | 90.3, 87.6 | 91.1, 88.5 | 21.45, 21.33 |
| `wide_full --cloud` | 2 | 71.8, 69.9 | 77.7, 75.8 | 78.0, 77.7 | 19.42, 19.27 |
| `night --skew 0.8` | 4 | 51.9, 49.2 | 61.4, 58.4 | 63.3, 59.3 | 4.43, 4.23 |
| `night --skew 1.4` | 4 | 42.8, 42.2 | 52.3, 51.0 | 53.6, 52.3 | 3.70, 3.69 |
| `night --workers 300 --format parquet` | 8 | 28.7, 28.0 | 38.5, 37.4 | 40.4, 39.8 | 0.27, 0.28 |
| `night --workers 300 --format gzip` | 8 | 57.8, **58.2** | 67.9, 67.6 | 78.9, 77.7 | 0.34, 0.33 |
| `night --cloud --workers 16` | 10 | 29.4, **29.4** | 37.0, 36.7 | 37.9, 37.3 | |
| `week --workers 32 --store-times 0.67` | 15 | 214.5, **215.3** | 224.6, 225.2 | 252.7, 248.2 | |

The bold ones gained nothing. The model put the fleet's job at 63 s where the fleet took 75.5, so it is still too hopeful. No goal for the whole job is met in it.

The leader and a tenth of the hosts, lost together, cost the night 6.0 s halfway through its scan and 7.6 s at its end, over 3 seeds. That includes redoing the lost work. The goal was 12 s beyond it.

The changes were made in turn, mostly on one or two seeds of `wide`, whose seeds differ by 5 s. So these say only which mattered. They have 150 ns a row.

| Each adds to the last | `wide` | `night` |
|---|---|---|
| Before | 109.6 | 56.3 |
| Merges sized by the store's queue | 104.2 | 57.9 |
| Shapes by the three equal costs, late tasks left alone, merges write first | 109.7 | 56.8 |
| The wait for turns no longer counts twice | 105.7 | 55.9 |
| Merges go on after the last task, a lost one is planned anew, and a task's second fault gets a quick remedy | 97.9 | 54.0 |
| The first merges have one part | | 53.3 |

### On real processes

`SegmentSizes` merges 18.6 million rows into 5.2 million. On a busy machine, six merges by segment took 2.0 to 2.8 CPU-seconds, and six by bucket 1.5 to 2.5. The medians are 2.5 and 1.8.
What is left is a third decoding, a third packing and under a third the table.

Sixteen workers with 25% faults and lives of 20 s gave exact answers on CSV, gzip and Parquet. The run on CSV had ten tasks of early merges, and lost six workers.

## What was not built

| Idea | Found |
|---|---|
| Readers that are planned, granted and warm before the scan ends | As a bound, the model let the planning task and the readers start with no cold code and no fetch. That gained 0.4 s on S3 and 0.5 s on the rig, and the rest of the planning step is about 0.3 s. The join and the Parquet writer come after the last row, so they would stay cold. It needs a list that grows under a lease, which is a new way to a wrong answer |
| Mergers that stay, and take segments as they come | By arithmetic they leave as many outputs at the end as batches do, and save one level's start. It needs the same growing list |
| Tasks of graded sizes, so that last segments reach the store earlier | In the model, grades of 10, 20 and 30% took 103.6, 100.2 and 103.6 s on `wide`, against about 102. The leader's cuts level them, and slow hosts already stagger the end |
| No flushes, or no periodic checkpoints either | They write up to a quarter less, and took 0.6 to 2 s longer |
| Turns for writes from 256 KB, so that small segments show a full store | 2 s quicker with a steep skew, and 1 s slower with the usual one and with Parquet |
| Workers that are invoked before the reservation | Their number is known only after the listing, which ends under a second earlier |

## Wrong guesses

- **Telling the planner the store's measured rate.** With a steep skew nearly all writes were too small to take turns, so the rate came out far too low. The planner then chose a few readers, and the night took 70 to 87 s.
- **A store that was never full was taken at its declared rate.** Merges then had up to 16 parts, and made 45,000 reads. Reads are now priced at 1.4 times the declared cost, which makes 35,000.
- **Merging by bucket everywhere.** It must fetch first, and in the model that cost more at a full store than the quicker table saved. Its position also stood nearly still while it fetched, so the leader dropped sound merges. A task now times its fetch, and adds rows as they come if that is slow.
- **Long first merges.** The others wait for one to show that rows shrink, and a short scan of Parquet ended before any had.
- **More parts for merges on crowded hosts.** At a full store they only made 65,000 reads in place of 43,000.
- **Pricing a merge's start on an idle slot.** A small job with hundreds of tiny segments then got no merge at all, which a system test found.

## What stands in the way

The rig's hosts are short of cores, so the scan's 90% comes at 38 s against a limit of 24.4. With a core for each worker and S3 it comes at 27.8 s, and 4.7 s follow until the result is written:
about 1 s for the tasks that faults struck last, 1.7 s of merges, and 1.9 s to plan, read and write.
