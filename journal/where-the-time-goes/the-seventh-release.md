# Where the time goes in 0.7.0

## The questions

1. What do the week, the next night and 10,000 workers take on the code that is released?
2. What does it cost to lose the leader and a tenth of the hosts halfway through the scan, and again as it ends?
3. Is a heavy form exact on the fleet, and what bounds it there?
4. Does the storm, which [failed on 500 small machines](../five-hundred-machines-with-tls.md), start within 1.3 times its floor here?

Nine machines first rehearse the same commands. They ask only whether those work and give exact answers.

## The runs

Commit 09471cd0, whose product code is the release's, ran on one fleet of [the usual shape](with-the-redesigns-whole.md), with TLS and 5% faults. Each column is **one run** with seed 7, and every answer was exact.
The fleet cost 684 core-hours, and the rehearsal 7. The rig and the limits are those of [the last fleet](beside-the-last-release.md).

**These were other machines, and part of the gain is probably theirs.** In the week, the wait for a core fell from 46% to 30% and the computing from 24% to 21%, although no change since was aimed at a warm scan. 0.6.0 did not run on them.

```sh
fleet bench CONTROL full-size --size 40TB --file-size 2.7GB --nights 2 --skip-plain   # WORKER_SIZES=1GB,2GB SCRATCH_BUCKETS=4
fleet bench CONTROL full-size --size 5.7TB --file-size 1.9GB                          # the same cluster, three times
fleet bench CONTROL full-size --size 5.12TB --file-size 0.34GB                        # 10,000 workers of 2 GB, LINK_MBIT=80
fleet bench CONTROL full-size --form groups --size 400GB                              # 3,000 workers of 2 GB
fleet bench CONTROL storm --scenarios distinct                                        # the same cluster
```

The limit is the input's bytes ÷ (workers × link). Phases are in seconds from the submit.

| | The week, 3,000 | The next night, 3,000 | The week, 10,000, scaled |
|---|---|---|---|
| **From the launch to the result** | **191.8** | **37.6** | **80.8** |
| The limit, and against it | 170.8; 1.12 | 24.4; 1.54 | 51.2; 1.58 |
| The goal | 188, missed | 36, missed | 72, missed |
| The last fleet | 203.2 | 44.5 | 100.9 |
| Modelled beforehand, as fitted to earlier fleets | 199.5 | 43.7 | 87.7 |
| Dollars, and their goal | 9.53; 9.50, missed | 1.66; 1.60, missed | 21.12 |
| Before the submit | 2.5 | 2.2 | 3.7 |
| Workers have a task: half, 90%, last | 2.7, 3.5, 5.1 | 1.8, 2.3, 3.2 | 6.1, 11.3, 12.4 |
| The scan is done | 182.8, 183.4, 184.3 | 30.4, 31.0, 32.6 | 62.7, 66.3, 70.9 |
| Early merges are done | 183.1, 185.0, 186.1 | 30.8, 31.8, 32.6 | 69.1, 72.3, 73.4 |
| The rest is planned | 186.6 | 33.1 | 73.8 |
| A level of merges is done | None | None | 74.5, 74.6, 74.9 |
| The result is written | 187.6, 187.9, 188.3 | 34.2, 34.5, 34.8 | 75.8, 75.8, 76.2 |
| The commit task is done | 188.8 | 35.1 | None |
| Published | 189.2 | 35.4 | 77.1 |
| **From the scan's 90% to the result,** and its goal | **5.8**; 7, met | **4.4**; 7, met | **10.8**; 12, met |

Up to the scan's 90%, these are shares of all slots' time. The wait for a core adds up all of a worker's threads, and so overstates.

| | The week, 3,000 | The next night, 3,000 | The week, 10,000, scaled |
|---|---|---|---|
| Receiving, and sending, as shares of the link | 93.8, 0.1% | 80.3, 0.2% | 79.1, 0.6% |
| Computing; compiling; collecting | 21.3, 1.4, 0.8% | 23.2, 4.5, 1.5% | 8.6, 1.6, 0.4% |
| Waiting for a core | 29.9% | 39.7% | 46.8% |
| Waiting for reads, for writes and turns, and for the log | 44.1, 0.2, 0.1% | 21.2, 0.7, 0.6% | 24.4, 1.1, 1.4% |
| With no task | 2.1% | 7.8% | 15.0% |
| A read's first byte: typical and slowest 1%, ms | 44, 227 | 56, 227 | 71, 723 |
| A write's answer | 113, 911 | 90, 911 | 180, 3,648 |

## Why the last were last

| Run | Who | Why |
|---|---|---|
| The week | One scan task | **A fault** at 166.8 s, which cost it 20.6 s |
| The week | The last early merges, 3.0 s | **Waiting for others** |
| Next night | One scan task, 2.2 s | **A slower machine** |
| 10,000 | A scan task, 8.2 s, and the last early merges, 4.3 s | **Waiting for others.** That task began only at 56.7 s |

## What stands in the way

| Seconds over the limit | The week | The next night | 10,000 |
|---|---|---|---|
| Before the submit | 2.5 | 2.2 | 3.7 |
| A slot has no task, mostly while workers start | 3.9 | 2.4 | 9.9 |
| The rest of the scan's time: cold workers, hosts short of cores, and work done again | 8.7 | 4.2 | 5.2 |
| The tail | 5.8 | 4.4 | 10.8 |
| Over the goal | 3.8 | 1.6 | 8.8 |

[Workers that start during the planning](../before-the-submit.md) would gain about 1 s, and were not built. At 10,000 the start is the largest loss: the last worker gets a task after 12.4 s, with 45 JVMs starting on each host of 8 cores.
No run has told the hosts' part in that from the leader's. Every scheduler's machine peaked at 3.2 to 3.5 of its 4 cores, and the leader's loop kept a step waiting 9 ms on average. The wait for the log fell from 8.5% to 1.4%, and no gateway complained.
[The compiler](../a-cold-leader.md) and [the two queues](../a-full-loop.md) changed together, so the fleet does not say which did that.

After its commit task, a job was published in 0.4 and 0.3 s, where it took 2.1 and 1.6. [Most of that gain is the rig's.](../the-last-steps.md#the-check) The plain output of 10,000 workers took 0.9 s.

## Losses at the peak

The plain query read one night's bytes. The leader was killed, and 0.7 s later 22 of the 220 hosts were frozen for 25 s, with their workers. That is silent, as a cut is, but their machines still acknowledged packets.
The goal is 12 s more than the lost work needs.

| Seconds | No losses | Halfway | As the scan ends |
|---|---|---|---|
| The leader dies, after the submit | | 15.3 | 30.2 |
| A new one begins, after that | | 1.4 | 1.8 |
| The frozen hosts' leases expire, after the submit | | 27.4 | 44.2 |
| The scan is done: half, 90%, last | 31.3, 32.5, 39.7 | 35.7, 36.6, 39.8 | 36.6, 46.0, 48.7 |
| **From the launch to the result** | **45.3** | **43.5** | **52.3** |
| More than the next night's 37.6 | 7.7 | 5.9 | 14.7 |

The run with no losses is a poor measure, and a find of its own: **one task waited 9 s for its writes, and the job waited for that task.** It was neither backed up nor relieved in time, and I don't know why. So the next night is the stricter measure.
By it the loss halfway meets the goal. The loss at the end misses it, unless the lost work needed 2.7 s, which I did not work out. Only 31 of those hosts' tasks were overtaken by backups, and about 250 waited 14 s for their leases to expire.

## A heavy form

`groups` read 2.5 billion rows and wrote 595 million groups, exactly, in 29.5 s and for $0.74. Its limit of 0.43 s means nothing at this size: the workers' start takes 2.8 s, and the rig's store, which moves about 3 GB/s, took 28 GB.
Its scan ended at 10.0 s, a level of merges at 19.1 s, and the result at 26.9 s. The last tasks of both were on one slow host. So this shows that the form is right on a fleet, and nothing about its goal.

## The storm

3,000 real workers each fetched a payload of 4 MB. No lease was lost, and every task had one grant.

| Seconds until tasks run | Half | 99% | All |
|---|---|---|---|
| The floor, with no scheduler | 2.99 | 6.36 | 10.78 |
| Mayfly | 2.98 | 4.93 | 5.50 |

That is 0.78 of the floor at 99%, against a goal of 1.3. A floor that is slower than the product is no true floor: the benchmark's one JVM makes all of its calls and handshakes. The medians are equal, which is the better evidence.
The payloads came in time here, which supports the guess that [the hung reads on 500 machines](../five-hundred-machines-with-tls.md) were the rig's.

`the-seventh-release/` has each report and timeline, the rehearsal's too.
