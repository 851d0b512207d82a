# A model of the full size

## Problem

[Three runs on a fleet](where-the-time-goes/README.md) showed that all the loss is at a job's two ends, and that it grows with the
fleet. They cost 600 core-hours, and each was one seed. An eighth of the fleet had twice forecast the wrong time. The older
model ran the real leader, but only up to the scan's end, on workers with no hosts, and it added a guess for all that follows.

## Options

| Option | |
|---|---|
| Real workers that only sleep, on one machine | A run takes as long as the job, and 10,000 processes don't fit. Not built |
| An event for each request and each transfer | The week has 670,000 requests, and each start or end changes the share of all others. Not built |
| Formulas for each phase | They can't show a tail that comes from two policies meeting, which is what was to be found |
| **The real core, planner and lease keeper, with cores, links and the store shared out every 50 ms** | Chosen |

No row exists. A segment is a count of clicks for each day and a range of accounts' hashes, and its groups follow from the
accounts' Zipf distribution. Nothing in that was fitted, and the bytes written came within 4% in all three runs. The leader gets
blank notes of the right length. A planning task gets real ones, and runs the real planner on them.

The simulator lends its agenda, its bucket, and the code that does the leader's work in the bucket. So the steps of a publish
are the real ones. A seed of the next night takes about 10 s of one core, the week 40 s, and 10,000 workers 45 to 70 s, on a
busy machine. Half of that is the real leader, and mostly its tick.

## Parameters

The hosts, the store and the commit were [fitted again](slow-hosts-at-the-end.md#the-model-was-right-by-accident) to a later fleet.

"Read" means worked out from the fleet's samples or timelines by arithmetic. "Fitted" means chosen, or changed, after comparing
a modelled distribution with the measured one. Every fit was to a phase or to a kind of task, and none to a run's total.

| Parameter | Value | Source |
|---|---|---|
| A warm scan | 220 ns a click, and 0.04 cores for any running task | Read, from the cores and bytes of the week's middle and of the slow links |
| A cold scan | 8 ns more for each byte, which falls by e every 600 MB | Read, from the week's first 45 s |
| A host | 7.7 cores, less 7% stolen on average; speeds that spread by 12%; 2.2 ns a byte to relay input | Read |
| One thread's most on a full host | 45% of a core | **Fitted,** to the scan's half. Threads were measured to queue for 55% of the time |
| The collector | Stops a worker for 0.35 CPU-seconds, twice, and then for 0.1 | Read. That packing brings it on is **fitted,** to when workers fell silent |
| Starts | 4,000 calls a second, 0.1 to 1 s until a process, 0.3 CPU-seconds to dial and 0.35 to begin a scan | Read, from the faults' records |
| Faults | The platform's mix, and its rule that a fault which has not fired passes to a working run | Its code |
| A group | 3.05 bytes, and 0.26 more for each doubling of its clicks above 40 | Read, from seven stages |
| Merging a row, packing a group, writing a result | 150, 250 and 400 ns | The first is read, and became 205 after [a later fleet](the-stores-queue.md). The second is rough, and the third is from one machine |
| First use of the code for a merge, a plan, a result, a table's file, a commit | 0.1, 0.2, 0.25, 0.27 and 1.2 CPU-seconds | **Fitted,** to those tasks' times. One machine then measured 0.9 to 1.2 for the commit |
| The rig's store | One queue, in which a second is 2,200 reads, 2,500 writes or 4 GB | **Fitted,** to the times of merges and to the store's peak traffic |
| Its latencies | 60 ms a read, 120 ms a write and 2.5 times that when full, 550 ms a listing | **Fitted,** to the times of pieces and of the tables' publishes |
| Writes that hang | One in 10,000, and four in ten of those hang again | **Fitted,** to about four cases |
| The command | 4.7 s to the reservation, and 0.5 s more to the submit | Measured, and only an input |
| S3, gzip and Parquet | | Published limits and rough figures from one machine. **No fleet has checked them** |

## Against the fleet

This is commit `16e3b55f`, which has 0.6.0's policies. Each measured figure is one run. Each modelled one is the median of 20
seeds, or of 12 for the week. Phases are in seconds from the submit, as half, 90% and last.

| | Next night, measured | Modelled | Week, measured | Modelled | 10,000, measured | Modelled |
|---|---|---|---|---|---|---|
| **Launch to result** | **62.2** | **62.0** | **215.9** | **215.2** | **176.5** | **125.2** |
| Its range over the seeds | | 58 to 69 | | 212 to 226 | | 115 to 132 |
| Dollars | 3.95 | 3.99 | 19.44 | 19.48 | 22.26 | 22.70 |
| Workers have a task | 0.6, 1.5, 2.5 | 1.2, 1.9, 2.6 | 1.3, 1.9, 3.5 | 1.2, 1.9, 2.6 | 11, 15, 19 | 9, 14, 18 |
| The scan is done | 36, 38, 45 | 36, 39, 50 | 189, 191, 195 | 188, 191, 194 | 70, 76, **114** | 68, 77, **86** |
| Early merges are done | 41, 43, 46 | 40, 44, 47 | 190, 197, 201 | 187, 195, 198 | 80, 92, **145** | 82, 90, **102** |
| The result is written, last | 51.2 | 51.9 | 204.9 | 203.5 | 165.2 | 117.8 |
| Published | 57.5 | 56.8 | 209.9 | 210.0 | 170.9 | 120.0 |
| From the scan's 90% to the result | 19.5 | 17.6 | 18.7 | 19.6 | 95.4 | 41.8 |
| Splits | 3,234 | 2,861 | 3,374 | 2,439 | 16,091 | 16,089 |
| Tasks of early merges | 227 | 238 | 566 | 538 | 383 | 363 |
| Backups of healthy workers | At most 38 | 7 | At most 131 | 12 | 1,163 | 442 |
| Their leases that were ended | | 3 | 37 | 1 | 122 | 115 |

**The two runs on 3,000 workers are met. The one on 10,000 is missed by 29%,** where the aim was 15%. It agrees within 4% at the half and
the 90% of its scan and of its merges, and then lacks the measured run's accidents:

- **One task that could not be split,** which held the scan for 28 s more and gave the leader time to plan the seven long merges.
  It needs a save of 17 s in one of the few tasks that missed the first round of cuts. None of the 20 seeds had that. With such
  a save forced on one worker (`--trouble hang@early`), one seed of eight ended its scan at 109.5 s and took 148.5 s.
- **Two faults in turn in one merger,** for 12 s.

The model does show that run's other tails: slots that wait for the first cuts, hundreds of backups for workers that were only
collecting, and merges that outlast the scan by 15 s. Making hung writes common enough to reach 176 s would have fitted the
total, and broken the other two runs. One run can't say whether 176 s was usual or unlucky.

It also lacks the week's 37 tasks that stood still near the end, and most of its backups. It usually plans a level of mergers in
the week and none in the next night, where the fleet did the opposite. Both choices are close in the planner's estimate.

Two things were added after that commit: the platform's limit on running workers, and the cost of a result. With them, and the
same policies, the next night took 61.7 s and $3.96.

These runs had no part in the fitting. The model had 0.6.0's policies, and the fleet in the last two rows had 0.5.0's.

| Run | Measured | Modelled |
|---|---|---|
| 16 workers on one quiet machine, as `--cloud` with the command's 1.1 s | 31.5 to 33.6 s | 31.4 s, and 33.3 at the p95 |
| [The next night with workers of 1 GB](two-nights-of-forty-terabytes.md) | 57.0 s and $1.72 | 64.3 s and $1.98 |
| The week with them | 204.2 s and $9.48 | 218.6 s and $9.89 |

## Wrong guesses

- **Needless backups were taken to come from waits for the store.** The first version had those waits, and made 3 such backups
  where the fleet made 1,163. The collector's pauses, on hosts that are short of cores, made it 73, and the later changes, among them
  the cores that slow links still use, made it over 400.
- **An even share of a host's cores was not enough.** The scans then ended 4 to 9 s too soon. A thread on a host that is 72%
  busy still waits for a core about half of the time.
- **Writes that wait four times as long at a full store** matched the times, but left the next night 1,222 splits in place of
  3,234. The leader cuts fewer pieces when it takes the store to be full, so a count can refute a parameter that the times accept.
- **A result's row was fitted at 3.5 µs,** from tasks that all wrote about 100,000. A real task with a million rows showed that
  it is 0.4 µs, and that the rest was cold code. The first figure would have had the planner use twice the readers for nothing.
- **A smaller fleet first got a store with fewer requests a second.** The last stages make as many on any fleet, so 100 workers
  took longer than 3,000. Only the store's bytes are now scaled.

## What it lacked on 10,000 workers

[A later fleet](where-the-time-goes/beside-the-last-release.md) took 100.9 s where the model said 80.9. Of those 20 s, 5.2 lay before the submit, which is only an input. The rest had two causes.

| Added | Value | Source | Its own effect on `wide` |
|---|---|---|---|
| The leader's events wait in one queue | 0.8 ms for a dial, 0.04 for a heartbeat and 0.1 for any other event or record. A call takes 0.7 ms | **Fitted,** to the 1,000 grants a second of both fleets' starts, and to their waits for the log | 90% have a task after 10.6 s in place of 6.6. The fleets took 11.6 and 11.7 |
| A host computes for each link that is in use, however slow | 0.06 cores, and 1.4 ns a byte in place of 2.2, which is the same on a full link | Hosts of 45 slow workers were full, and their workers' accounts explain only two thirds of that. The value is **fitted** | 7 s more |
| A cold scan, and a merge's row | 5 ns a byte in place of 8, and 140 ns in place of 205 | The first is **fitted** to the next night's scan. The second is read | With the queue, the total stayed at 80 to 81 s |

I first charged the hosts' extra cores to every worker, whether or not it received anything. A slow host then had no cores left to pack its last groups, and one seed's scan ended 19 s after its 90%, which no fleet has shown.

Each fleet is compared with the constants of its own code, which were edited for that run. All of these fleets had a part in the fitting, so **this is no forecast.** The model's publish takes about 0.9 s, where [the fleets took 1.5 to 2.1](the-last-steps.md).

| | Seconds, measured | Modelled | Dollars, measured | Modelled | The scan's 90%, measured | Modelled |
|---|---|---|---|---|---|---|
| 10,000, with the older workers' 8 and 205 ns | 100.7 | 94.6 | 25.17 | 25.41 | 79.3 | 79.6 |
| 10,000, with the limited compiler's leader 1.6 times as slow, and 7.9 s before the submit | 100.9 | 104.4 | 25.41 | 25.57 | 78.2 | 79.3 |
| The next night | 44.5 | 43.7 | 1.83 | 1.80 | 34.3 | 34.2 |
| The week | 203.2 | 199.5 | 9.85 | 9.76 | 190.7 | 188.2 |

The first two rows are means of three seeds. In the second, the scan's last task ends at 93.7 s against the fleet's 82.9, and the later stages are too quick by as much. So a full leader is modelled only roughly.

The queue and the hosts' cores were also added to commit `16e3b55f`, with 0.25 ms for a dial since that rig had no TLS. 0.6.0's night then takes 63.8 s against 62.2, and its week 215.7 against 215.9.
**Its 10,000 workers take 140.4 s against 176.5, which is still a miss, by 20%.** Those are medians of 9, 3 and 5 seeds.

### Over many seeds

These are modelled, with 5% faults and 3.2 s before the submit. Workers of 1 GB are on offer, except in `wide` and the last row.

| Scenario | Seeds | Median seconds | p95, and over the median | The worst | The tail: median, p95 | Median dollars |
|---|---|---|---|---|---|---|
| `night` | 60 | 43.7 | 45.0; 3% | 46.1 | 6.3, 7.5 | 1.80 |
| `week` | 24 | 199.5 | 201.5; 1% | 202.0 | 8.3, 9.0 | 9.76 |
| `wide` | 20 | 87.7 | 89.6; 2% | 91.8 | 11.1, 12.0 | 23.23 |
| `wide_full --cloud` | 5 | 81.1 | Too few | 81.3 | 10.3 | **10.77** |
| The same with only 2 GB, as means | 3 | 74.6 | Too few | 74.8 | 7.0 | 19.91 |

So the p95 is within the goal of 15%, and the week on 10,000 full links within $13 if workers of 1 GB are on offer. It then misses 72 s by 9. Its 250,000 reads stay within S3's rate, which the model enforces.
The model has only the faults that it was given, and real nights have shown accidents that none of its seeds had.
