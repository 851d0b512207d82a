# Losing two schedulers and a tenth of 1,000 machines

## The question

Does the lifecycle hold on 1,000 machines? The most so far was 557, on 0.1.0, with three schedulers.

1. Do 3,000 real workers, and then 10,000, start at once with no healthy worker given up?
2. When the leader, another of five schedulers and a tenth of the hosts go at the peak, are the other workers back
   within 3 s with their leases, and is the answer exact once the lost hosts return as zombies?

One machine can't answer either. Its 32 cores hold about 1,000 real workers. Simulated workers share a few threads and
one network stack, so they fail together for reasons of their own, and they fetch nothing.

The smallest fleet for it has 978 hosts of one core, five schedulers and a platform of eight, and 16 MinIO nodes of
four. `bench storm --scenarios losses` and the `fleet` script were rehearsed first, with 20 nodes in network namespaces
on one machine.

That fleet was refused, since no more than 500 machines were to be had. So 1,000 machines stay an open question. The
two numbered ones still need about 480 hosts, because one of 4 GiB holds little more than 20 workers.

## What 500 machines showed

These are single runs of 0e4c2d84 on 478 hosts, over a tunnelled network. Each lost the leader, another scheduler and
48 hosts. Every answer was exact, and the losses cost no worker of the other hosts its lease.

| Workers, payload, fault | 99% granted, s | A new leader answered, s | Others back, s | Lost tasks granted again, s | Second attempts elsewhere |
|---|---|---|---|---|---|
| 3,000, 4 MB, a partition that healed | 5.0 | 2.7 | 2.98 | 13.5 | 57 backups, 3 failed fetches |
| 10,000, 256 KB, a partition that healed | 12.7 | 4.6 | 4.6 | 24.9 | 11 backups |
| 10,000, 256 KB, killed | 11.7 | 5.9 | 7.5 | 24.6 | 14 backups |

A fourth start of 10,000 met no fault and made no second attempt. Its answer was not checked. A process had 20,000
descriptors, so the 10,000 were invoked as events. A partition reached the machines over several seconds, and a first
packet to a machine could be late by as much, so the seconds are rough.

- All 292 zombies of the first run were fenced. None of the second run's was counted as fenced, probably since [they had ended themselves](#zombies-that-were-never-fenced).
- The first run's backups were made just before the leader changed, probably as the partition spread. Most of the later
  ones came 10 s into the start, when each one-core host was starting 21 JVMs.
- In the last run the log had a new leader within a second. The rest of the 5.9 s is unexplained.
- In the fourth run, the tick took 69% of the loop's samples, and the review of stragglers alone 41%.
- Lost leases ended at 70 to 100 a second, where 500 are allowed. The likely cause is that `Stragglers.attemptEnded`
  makes a forecast of the whole stage for each. That cost was real, as [the last section](#following-the-fleets-leads) shows.

The fleet cost 300 core-hours, of which 60 went on its start and about 100 on standing idle.

## What one machine showed first

| Guess | Finding |
|---|---|
| A storm's first workers are moved for having fetched longest | True in a test of the core. The usual lag is now a Kaplan-Meier estimate |
| The scheduler's benchmark sees no workers because they were lost | No. It counted them after their job's end had dismissed them |
| 18,000 simulated workers fail by a storm of redials | Not shown. More patience with a busy leader stalled in three runs of three on four cores, as the old code did, and was dropped |
| They fail for want of ports | Past 14,000 connections from one address, a connect took 1 ms instead of 0.03. Spreading the addresses did not end the stall |
| The simulation itself is starved | Likely. On four cores one thread ran all 18,000 and was the busiest of all. With 32 cores the run passed, with no second attempt at its start |
| A worker's native call links quicker without the JDK's specialiser | No: 220 ms of CPU against 186, in a bare JVM. Training the start-up cache on it gave 86, and was chosen |

With 10,000 simulated workers on a busy machine, all were back 1.9, 2.2 and 3.2 s after the leader was killed.

## Following the fleet's leads

`bench scheduler --parts losses` repeats the fleet's run with five real schedulers and **simulated workers**. Everything here ran on four cores of a busy machine, and none of it has been back to a fleet.

### A forecast for each lost lease

With 10,000 workers, `Stragglers.attemptEnded` had 58% of the samples of the leader's loop in one run. The tasks that come back are now split once for each entry of the log,
and a stage that can't be split gets no forecast. The figures are the processor milliseconds in which a core with 10,000 scripted workers applied its log after a failover, in three alternate runs.

| Workers that never return | Before | After |
|---|---|---|
| 1,000, in a stage that can't be split | 264 to 315 | 46 to 90 |
| 5,000, in a stage that can | 11,618 to 29,174 | 587 to 1,492 |

The first row is the fleet's case, and a quarter of a second does not explain its 70 to 100 leases a second. That rate has [another cause](bugs/busy-leader-ends-lost-leases-slowly.md).

### The tick

The guess was that the tick fills the loop. But 69% was its share of the samples, and not of the time: with 10,000 workers it takes 4 to 18% of a core.
Fewer look-ups in the review of stragglers went in with the change above, and their gain is within the noise.

### The seconds before a new leader answers

The log had a leader within a second in each run whose logs were read. Three things follow it.

- The member has never run the leader's code. Its first steps waited 1.1 to 2.5 s for the loop, on these full cores.
- A request waits for a look at the bucket, and passes through the loop several times, each time behind the workers that redial.
- The benchmark can see nobody back before that answer. So the fleet's 4.6 s is only an upper bound. Simulated workers now give their own account too.

| 3,000 workers, three runs | Seconds |
|---|---|
| A leader answered | 3.2, 1.9 and 3.8 |
| The others were back, by its word | 3.7, 3.0 and 3.8 |
| The same, by their own account | 3.2, 2.6 and 3.0 |
| The last lost task was granted again | 12.2, 11.5 and 12.7 |

No healthy worker had a second attempt in these runs. The goal of 3 s is still missed.

A follower could rehearse: take over a made-up job of 1,000 workers, on a core whose effects go nowhere. In a new JVM, that took the takeover of 10,000 leases from 510 to 780 processor
milliseconds to 255 to 260, in three alternate runs. It costs each scheduler 0.6 to 1 s and a hundred lines, and would not have brought the fleet to its goal, so it was dropped.

### Zombies that were never fenced

A worker that no member answers ends itself after 15 s, or after as long as its unsaved work took. The first run's lost tasks were granted again after 13.5 s, and the second's after 24.9 s.
Six real workers on one machine were cut off silently for about those times. After 13 s all six were fenced. After 25 s none was, and that job succeeded too.
How long the fleet's partitions lasted was not recorded.

### Why thousands of simulated workers lose their leases

At 10,000, four cores lost 6,650 to 7,316 healthy leases in three runs, before and after the change. In a fourth, whose metrics were watched, this began before any fault.
While the leader is slow to welcome it, a worker dials the other four members too. The followers held 2,000 to 4,000 connections each, and the one process of all the workers ran out of its
20,000 descriptors. A worker with no socket is never heard. Real workers share no such limit, and the fleet lost no lease in this way.

On those cores `--parts capacity --workers 10000 --tasks 20000` also lost leases at its start, and then failed for want of acknowledgements, once with each version.

The benchmarks now report the dials that had no socket, and how late the workers' timers ran. The same cause would fit the stalls at 18,000, and
[the burst that lost 2,693 leases](a-fair-queue.md#what-the-burst-costs), but that burst lost none when it was run again.

A later control supports that cause. These are runs of `--parts losses` on four busy cores.

| Workers | Dials at once | Dials with no socket | Healthy leases lost |
|---|---|---|---|
| 3,000 | Up to five | 0 | 0 |
| 6,000, in two runs | Up to five | 17,086 and 19,473 | 4,094 and 3,850 |
| 10,000 | Up to five | 225,513 | 6,432 |
| 6,000 | Two, as a trial | 0 | 0 |

Two more runs of 6,000 ended with no figures, one of them seen to fail for want of descriptors, and both left their clusters running. One of those idle clusters stood beside the two runs in the second row.
The limit of two dials was not kept. A real worker has descriptors of its own, and with two silent members it would wait 3 s before it tried a third.
