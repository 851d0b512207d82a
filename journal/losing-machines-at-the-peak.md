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

- All 292 zombies of the first run were fenced. None of the second run's was counted as fenced, and I don't know why.
- The first run's backups were made just before the leader changed, probably as the partition spread. Most of the later
  ones came 10 s into the start, when each one-core host was starting 21 JVMs.
- In the last run the log had a new leader within a second. The rest of the 5.9 s is unexplained.
- In the fourth run, the tick took 69% of the loop's samples, and the review of stragglers alone 41%.
- Lost leases ended at 70 to 100 a second, where 500 are allowed. The likely cause is that `Stragglers.attemptEnded`
  makes a forecast of the whole stage for each. That has not been tested or changed.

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
