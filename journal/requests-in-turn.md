# The requests that a short job waits for

## The problem

At S3's latency a read takes about 33 ms and a write 48. A small query through the gateway took 835 ms, and a TPC-H query 1.9 s before its submit.
A log of every request at the store showed more than reading the code had: [the earlier count](the-gateways-figures.md) of publishing was eight requests in turn, and there were eleven.

## What was changed

Each gain is counted from that log. Only the sums were timed.

| Found | Change | Requests in turn saved |
|---|---|---|
| The dot in the gateways' folder made each path unusual, so it was probed with a write and a delete | That folder counts as plain | 2 |
| Its folders were listed in vain | They are not | 1 |
| The check waited for its marker's listing, and the look for the manifest for the next | Each starts once its marker is written, and counts once that is confirmed | 2 |
| The check asked for a small file's size, and then read it | Both at once | Up to 1 |
| The gateway read the manifest and then the rows | It gets the manifest from the seal and reads ahead, and serves nothing before the success | 2 |
| A request for the leader listed the markers, although it had just done so for another reason | Any listing that began within 250 ms serves | 0 to 2 |
| A query's check could wait behind the marker of its submit | For a gateway's query that marker waits 250 ms, and another may stand in | None as a rule, and two records |
| Tables that list no columns were examined one after another | Side by side | 3 for each further table |
| A file's first read showed that it had checksums, and was sent again in whole blocks | The blocks follow from its size, so the first read guesses | 1 |

### Why the overlap is safe

A marker's write ties later work to a disk, and its listing only tells the leader which. So the work need not wait for the listing, as long as its result does.
My first version missed one case. If the write took two tries, one can land on each disk. The manifest is then found on the wrong disk, and the marker listed on the right one.
So after such a write the steps run in turn, as before.

A commit's copy still waits for its marker's confirmation, since it is a write that an old log must never be trusted beside. The manifest can't share a
round with the marker after it: a copy of the disk from between them would pass for whole.

## Results

Four cores of a machine at a load of 25 to 70, so repeats differ by a fifth. The builds also differ by other work.

| | Before | After | Goal |
|---|---|---|---|
| A small query: the medians of four hundreds, ms | 172, 117, 135, 104 | 152, 109, 87, 83; and 160, 132, 114 in another run | Ahead of Trino, which took 151, 105, 94, 91 just before the former |
| The same at S3's latency: three thirties | 835, earlier | 599, 549, 525 | 500 |
| Launch to submit at S3's latency, the mean of four TPC-H queries, s | 1.90 | 1.22 | |
| Those four in all, warm | 19.6 | 15.9 | Half |
| Seconds over the ideal for 1.25 GB on four cold workers with no faults: `nightly`, `tiny` | | 4.5, 3.6 | 3 |
| A small `INSERT` from the command, the median of seven, s | 1.08 | 0.90 | 1.5 |

So the small query is level with Trino, and only the `INSERT` clearly meets its goal. Queries that follow each other share a listing, and a lone one takes 33 ms more on S3.

The `INSERT` gained by training the command's cache on a table. Every `sql` loads those classes, which took `sql --help` from 0.46 to 0.50 s, against 0.43 for 0.4.0.
Before that it was 0 to 27 ms behind 0.4.0, with no one cause.

## What is left

- **A small query** waits for eight requests in turn, which take about 390 ms, and nine rounds of the log, at 4.5 ms each. With C1 alone in every process its first hundred took
  91 ms instead of 152, since C2 takes two fifths of the CPU time while the servers warm up. That was not kept: storms and large results need C2.
- **`tiny`** spends 1.0 s before its submit, up to 1.2 s on the last cold start, 0.5 s beyond its links, 0.3 s on its last stage and 0.5 s publishing. Invoking workers
  before the plan is made would save about 0.4 s, and needs a guess at their number.
- **Requests are still 40% of those queries' bill:** 24% reads and 17% writes.

## Why requests can't be 15% of that bill

A read costs as much as 12 ms of a worker, or 0.94 MB of its link. This table is worked out from the files' footers, for one scan of each query's columns at scale 3.
Its columns differ in the blocks to which [checked reads](../docs/internals/storage.md#checked-reads) are widened.

| Gaps read through | No blocks: reads, link-seconds | Scale 3's, up to 0.2 MB | Scale 10's, up to 0.7 MB |
|---|---|---|---|
| Up to 128 KiB, as it was | 5,939, 52 | 5,939, 65 | 5,939, 97 |
| **The same, beyond the blocks** | 5,939, 52 | 5,842, 66 | 4,510, 96 |
| Up to 0.94 MB | 4,450, 63 | 4,183, 76 | 3,422, 105 |
| Up to 2 MiB | 2,650, 99 | 2,380, 112 | 1,821, 134 |
| All | 422, 180 | 422, 180 | 422, 182 |

Row groups of 4 MB need a read or two each, unless whole files are read. That would lower the share by raising the time and the bill.
Widening itself nearly doubles the bytes at scale 10. Leaving it out under TLS would halve such scans, but damage on the bundled store's disk would then
go unnoticed at the ends of each range, so it stays.
