# Where the time goes, beside the last release

## The questions

1. What does 0.6.0 take on today's rig, with TLS and sharded stores? Until that is known, no gain since can be told from the rig's change.
2. What do the week, the next night and 10,000 workers take now, on the same machines?
3. Does a large exchange keep its links full on real bytes?

A dozen machines first rehearse the same commands. They ask only whether each release starts on the rig and gives an exact answer there.

## The runs

Commit 928dcc22 and then 0.6.0 ran on one fleet of [the usual shape](with-the-redesigns-whole.md), with TLS and 5% faults. Each column is **one run** with seed 7, and every answer was exact.
The fleet cost 787 core-hours, and the two rehearsals 12. They gave exact answers too, on 54 workers, and for 0.6.0 on 180.

```sh
fleet bench CONTROL full-size --size 40TB --file-size 2.7GB --nights 2 --skip-plain   # WORKER_SIZES=1GB,2GB SCRATCH_BUCKETS=4
fleet bench CONTROL full-size --form exchange --size 300GB                            # the same cluster
fleet bench CONTROL full-size --size 5.12TB --file-size 0.34GB                        # 10,000 workers of 2 GB, LINK_MBIT=80
```

0.6.0 had this commit's fronts and stores, by `PRODUCT=`, and no scratch buckets. [A patch](beside-the-last-release/0.6.0-benchmark.patch) to its benchmark alone lets that speak TLS, skip the plain query and end its zombies.
**It did not run on 10,000 workers,** which would have taken the rest of the budget.

The limit is the input's bytes ÷ (workers × link). Phases are in seconds from the submit.

| | The week, 3,000 | The next night, 3,000 | The week, 10,000, scaled |
|---|---|---|---|
| **From the launch to the result** | **203.2** | **44.5** | **100.9** |
| The limit, and against it | 170.8; 1.19 | 24.4; 1.82 | 51.2; 1.97 |
| The goal | 188 | 36 | 72 |
| 0.6.0 on this fleet | 231.1 | 65.8 | Not run |
| [The last fleet](with-the-redesigns-whole.md) | 210.5 | 53.9 | 100.7 |
| Modelled beforehand, without the workers' savings | 202.1 | 46.7 | 80.9 |
| Dollars; their goal; 0.6.0's | 9.85; 9.50; 10.24 | 1.83; 1.60; 2.15 | 25.41 |
| Before the submit, and 0.6.0's | 3.2; 5.4 | 3.2; 7.1 | 7.9 |
| Workers have a task: half, 90%, last | 4.5, 6.0, 8.2 | 2.4, 3.3, 3.5 | 6.0, 11.6, 13.9 |
| The scan is done | 190.0, 190.7, 192.3 | 33.6, 34.3, 35.8 | 70.8, 78.2, 82.9 |
| Early merges are done | 190.8, 193.9, 195.1 | 34.5, 35.6, 36.1 | 79.2, 84.0, 85.0 |
| The rest is planned | 195.8 | 36.8 | 85.8 |
| A level of merges is done | None | None | 87.9, 88.7, 89.8 |
| The result is written | 196.9, 197.1, 197.4 | 38.4, 38.7, 39.0 | 90.9, 91.0, 91.5 |
| The commit task is done | 197.9 | 39.7 | None |
| Published | 200.0 | 41.3 | 93.0 |
| **From the scan's 90% to the result,** and its goal | **9.3**; 7 | **7.0**; 7 | **14.8**; 12 |
| GB written to the store | 42.8 | 14.6 | 49.7 |

Up to the scan's 90%, these are shares of all slots' time, by the workers' own accounts. The wait for a core adds up all of a worker's threads, and so overstates.

| | The week, 3,000 | The next night, 3,000 | The week, 10,000, scaled |
|---|---|---|---|
| Receiving, and sending, as shares of the link | 90.3, 0.1% | 73.0, 0.2% | 67.4, 0.6% |
| Computing; compiling; collecting | 23.9, 1.5, 0.8% | 24.1, 4.9, 1.6% | 7.6, 1.6, 0.4% |
| Waiting for a core | 46.4% | 46.9% | 44.8% |
| Waiting for reads, for writes and turns, and for the log | 23.7, 0.2, 0.3% | 10.8, 0.8, 1.0% | 17.1, 2.5, 8.5% |
| With no task | 2.9% | 9.2% | 16.6% |
| A read's first byte: typical and slowest 1%, ms | 44, 227 | 56, 286 | 113, 1,148 |
| A write's answer | 143, 1,148 | 113, 1,148 | 180, 3,648 |

## Why the last were last

| Run | Who | Lost, s | Why |
|---|---|---|---|
| The week | Scan tasks on two hosts | 2.3 | **Slower machines** |
| The week | The last early merges | 4.3 | **Waiting for others.** They began 1.6 s after the scan's end |
| Next night | One scan task | 2.2 | **A slower machine** |
| 10,000 | One scan task | 12.1 | **A fault,** after which 38.5 s of work were done again |
| 10,000 | The last early merges; the level's last tasks | 5.8; 1.9 | **Waiting** for others, and for the store |
| The exchange | The last tasks of each stage | 8 to 16 | **The store.** Their writes took up to 20 s |

`beside-the-last-release/` has each whole report and timeline.

## The answers

1. **This rig is harder on 0.6.0 than the old one,** by 15 s in the week and 4 s on the next night. So the gain since is 28 s and 21 s.
2. **All three runs are within twice their limits, and all three goals are missed.** The result's stage fell from 3.5 and 6.3 s to 1.6 and 2.2 s, and a cold worker's compiling and collecting from 4.3 s to 2.2 s. These stand in the way of 36 s:

   | Seconds over the limit | Where |
   |---|---|
   | 3.2 | Before the submit |
   | 3.2 | A slot has no task, mostly while workers start |
   | 6.7 | The scan runs below its links' speed, at about 82% of it in the middle. In the rehearsal, hosts were full for the first 10 s |
   | 7.0 | The tail, of which the publish is 1.6 s, against a goal of 0.7 |

   **10,000 workers gained nothing.** The job itself fell by 4.5 s, and the time before the submit rose by 4.7 s, of which 3.6 s lay between the reservation and the submit. The wait for the log doubled,
   and a minute into the job the gateway logged that the leader had not answered it for 10 s. That points at the leader, whose [JVM now optimises only ciphers](../a-cold-leader.md), but no run has told that apart, and the leader's logs were not fetched.
   The model is 20% too quick here.
3. **No: the rig's store is full long before the links are.** 1.9 billion rows went through one level exactly, in 88.7 s and for $1.95, where the model said 48 s and the links alone would need 0.7 s.
   The store took 130 GB and gave 131 GB, at about 3 GB/s in all, and no request to it was refused for its rate. Links were 2.5% full, and slots had no task for 74% of the time.
   The scan read its input twice over, since tasks that share a row group each fetch it, and the readers spilled 31 GB. So this shows that the exchange is right on a fleet, and nothing about its goal.

## What the rig costs

A warm front takes about 1.1 CPU-seconds for each GB with TLS, and a host's relay 0.9, in one profile on four relays. Over half of each is copying, encrypting or the kernel.
Splicing in the relay might save 3% of a host, by that profile. I left both as they were, so that the fleets stay comparable.
