# Where the time goes with the redesigns whole

## The questions

1. What do the week and the true next night take now, with last stages that are priced by their rows, a warm committer, and planning in a gateway?
2. Does the leader outlast the dials of 10,000 real workers with TLS, behind [its door](../a-crowd-at-the-door.md)? What does it spend three cores on?

[The last fleet](after-the-first-redesigns.md) had a tail twice as long as the model's, and a leader's death that no smaller run had shown. So only the same 256 machines can answer.

## The runs

Commit 11e30dfc7 ran on a new fleet of the same shape, with TLS, 5% faults and a gateway beside the command. Each column is **one run** with seed 7, and every answer was exact. The fleet cost 454 core-hours.

```sh
fleet bench CONTROL full-size --size 40TB --file-size 2.7GB --nights 2 --skip-plain   # WORKER_SIZES=1GB,2GB
fleet bench CONTROL full-size --size 5.12TB --file-size 0.34GB                        # 10,000 workers of 2 GB, LINK_MBIT=80
```

The limit is the input's bytes ÷ (workers × link). Phases are in seconds from the submit.
**0.6.0's row is from [the old rig](README.md),** which had MinIO, no TLS and only workers of 2 GB. It has yet to run on this one, so the difference is not all the product's.

| | The week, 3,000 | The next night, 3,000 | The week, 10,000, scaled |
|---|---|---|---|
| **From the launch to the result** | **210.5** | **53.9** | **100.7** |
| The limit, and against it | 170.8; 1.23 | 24.4; 2.21 | 51.2; 1.97 |
| The goal | 188 | 36 | 72 |
| 0.6.0 | 215.9 | 62.2 | 176.5 |
| Modelled, before this run and on slightly later code | 212.2 | 53.7 | 100.5 |
| Dollars, and their goal | 10.15; 9.50 | 2.08; 1.60 | 25.17 |
| Before the submit | 2.4 | 2.6 | 3.2 |
| Workers have a task: half, 90%, last | 3.4, 4.8, 9.5 | 2.7, 3.3, 5.1 | 6.7, 11.7, 17.3 |
| The scan is done | 194.6, 195.9, 198.3 | 38.1, 39.4, 41.8 | 74.4, 79.3, 86.2 |
| Early merges are done | 195.7, 199.9, 201.9 | 40.0, 41.6, 43.0 | 87.0, 87.8, 88.3 |
| The rest is planned | 202.9 | 43.8 | 88.9 |
| A level of merges is done | None | None | 90.0, 90.2, 91.1 |
| The result is written | 204.4, 205.1, 206.4 | 45.9, 47.3, 50.1 | 92.2, 92.5, 95.5 |
| The commit task is done | 206.9 | 50.4 | None |
| Published | 208.1 | 51.3 | 97.5 |
| **From the scan's 90% to the result,** and its goal | **12.2**; 7 | **12.0**; 7 | **18.2**; 12 |
| GB written to the store | 46.3 | 14.6 | 47.4 |

Up to the scan's 90%, these are shares of all slots' time, by the workers' own accounts.

| | The week, 3,000 | The next night, 3,000 | The week, 10,000, scaled |
|---|---|---|---|
| Receiving, and sending, as shares of the link | 87.9, 0.1% | 63.7, 0.2% | 67.2, 0.5% |
| Computing; compiling; collecting | 26.4, 2.4, 1.1% | 24.2, 8.7, 2.3% | 7.6, 3.6, 0.6% |
| Waiting for a core | 51.3% | 48.1% | 57.4% |
| Waiting for reads, writes and the log | 15.9, 0.1, 0.1% | 5.2, 0.5, 0.6% | 10.1, 0.7, 4.2% |
| With no task | 2.5% | 9.7% | 14.4% |
| A read's first byte: typical and slowest 1%, ms | 44, 361 | 56, 574 | 113, 1,447 |
| A write's answer | 143, 1,447 | 113, 1,447 | 227, 3,648 |

The wait for a core adds up those of all a worker's threads, so it also takes time in which the link was full, as in the week. It overstates what the hosts cost.
One host that I looked at used 5 to 6 of its 8 cores in the middle of the week, 6.5 to 7.8 on the next night, and 7.9 with 45 slow workers.

## Why the last were last

| Run | Who | Lost, s | Why |
|---|---|---|---|
| The week | Scan tasks on two hosts | 3.7 | **Slower machines.** Their tasks were split three times each |
| The week | The last early merges | 3.6 | **Waiting for others.** They began 2.4 s after the scan's end |
| Next night | Scan tasks on one host | 3.7 | **A slower machine** |
| Next night | One of 64 writers of the result | 2.3 | **That same machine,** which the leader had already seen to be slow |
| 10,000 | Scan tasks whose workers were lost | Up to 6.9 | **Faults.** Two waited 11 and 14 s for a slot, and then did 55 s of work again, which was shared out late |
| 10,000 | One task of the billing table | 13.4 | **Waiting** 17.6 s for the log, while the leader took in the crowd. Nothing waited for it in the end |
| 10,000 | One of 128 writers of the result | 3.0 | **A fault** |

`redesigns-whole/` has each whole report and timeline.

## The answers

1. **All three goals are missed, and the next night is not within twice its limit.** The tail fell from the last fleet's 28.7 s to 12.2 s for the same groups, and the commit task from 2.3 s to 0.3 or 0.4 s. The model was within 1% on all three.
   Three things stand in the way, in this order.
   - **The scan takes 15 s more than its limit on the next night,** and 25 s more in the week. About 4 s of that is the start. Most of the rest is [the rig's shortage of cores](after-the-first-redesigns.md#what-is-the-rigs), with 4.3 s of compiling and collecting in each cold worker.
   - **The result's stage takes 3.5 to 6.3 s on 64 or 128 slots,** while 2,900 stand empty. It computes for under a second a task, and the rest is compiling, waiting and one slow host.
   - **Workers start more slowly than on 0.6.0.** Half had a task after 2.7 s on the next night, against 0.6 s. TLS, the smaller workers and the rig all differ, and no run has told them apart.
2. **The leader lived, and no scheduler logged a warning.** 475 leases were lost for 365 faults that end one, where the last fleet lost 8,033. Half of the 10,000 had a task after 6.7 s, and 90% after 11.7 s.
   In the middle of the scan its machine's three busy cores went to the tunnel that carries its packets (1.2 to 1.4), the threads of the workers' connections (0.5), the leader's own thread (0.4 to 0.5), and the JIT compiler (0.3 to 0.4).
   So the leader is not the limit at 10,000, but a cold one is for the first 15 s, when the compiler took up to 0.85 of a core.
