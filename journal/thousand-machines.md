# The big job at full width

## What could be had

The aim was 3,000 workers and 15,000 tasks on 1,000 machines. Four requests for ten machines were
refused. Two requests for 100 more gave 76 and 87, and one for 890 was refused. So the full job ran on
76 and on 173 machines, at about 51 and 19 workers a host rather than 3. What only 1,000 machines
would show, such as 1,000 host links on the platform, is untested. Each figure is one run.

Generating 22.5 GB and its answer before every run would have kept the fleet waiting, so
`--input-seed` keeps both in the store.

## A guess that was wrong

I expected the exchange of 15,000 producers to fail first, and then the store's small writes. Neither
did: twelve MinIO nodes took 83,000 writes in a run at about a quarter of their cores. The leader used
0.6 of a core, a log append took 4.7 ms on average, and its loop's queue waited 0.07 ms.

## The scheduler made a slow start slower

The first run took 1.30 times the ideal. The hosts' cores were full for 40 s, 160 leases were lost in
that time, and 2,700 of the first 3,000 attempts were asked to yield.

The rule for crawling workers explains it. It compared each attempt with the median of those that had
moved. One host had four times the cores, so its workers moved first and set that median. Every other
worker looked slow when it began to move, was retired before it could lower the median, and was
replaced by one more cold start on the same full hosts.

| Option | |
|---|---|
| Count attempts that have not moved in the median | A median of zero judges nobody, but the cliff comes back as soon as half have moved |
| Judge only after some tasks have finished | Leaves a crawler alone for the whole of a one-wave stage |
| Move no crawler while over a quarter of a stage, and more than the spare slots, are slow or unmoved | Chosen. A move helps only if there is somewhere faster to go |

Only the last was built. The hosts also got `--starts-at-once` before the next run, so I can't say how
much of the gain belongs to each.

| 76 machines | Before | After |
|---|---|---|
| Seconds to manifest; the ideal is 180 | 233.8 | 223.0 |
| Billed time against useful work | 1.17 | 1.06 |
| Yields | 2,745 | 161 |
| Leases lost | 275 | 106 |
| Faults fired, which follow the number of invocations | 291 | 158 |

## What limits it

| Seconds | 76 machines | 173 | Whose |
|---|---|---|---|
| Planning and submitting 15,000 tasks | 3.8 | 2.4 | Ours |
| The scan's end past the ideal: cold starts, faults, the last wave | 22.2 | 19.4 | Partly the hosts': a worker's start and warm-up take about one core-second |
| The merge and the last stage | 16.9 | 25.0 | Ours |

I expected more hosts to close the gap. They cut the wait for a slot's first task from 11.1 to 2.4 s,
but the job took 227.0 s, no better. That run began a minute after a storage node had come back, which
may have cost it something.

The last row is the largest loss of ours. Each of 64 final tasks reads an index entry and then a range
from every merged segment, and idle slots make the scheduler split the 123 merge tasks further:

| Merge tasks after splits | 149 | 168 | 351 |
|---|---|---|---|
| The last stage, s | 8.5 | 11.0 | 18.9 |

The merge took about 6 s each time, so those splits saved nothing. A merge stage is therefore no
longer split. The machines had gone by then, so the gain at this width is not measured. Putting the
index in the segment list would halve what remains, and has not been tried.

## With outages

On 173 machines, 16 of 156 hosts were cut off at 95 s, and a MinIO node at 130 s. The answer was exact,
at 260.2 s. I meant to kill the leader too, but sent the kill to a follower only, where it did nothing,
and saw that only once the machines were gone. With 3,000 workers the leader has been killed only in
the storm: all were back in 1.5 s and no task restarted.

| Outage | Cost |
|---|---|
| A tenth of the hosts | 304 leases expired, and the fleet was full again within about 15 s |
| A silent storage node | The job stood nearly still for 30 s, while MinIO waited for its peer. 566 attempts were then ended as stuck and resumed from checkpoints, and 15 failed to fetch their task and were retried |

Ending those attempts gained nothing, since their successors used the same store. The stuck limit could
stretch when many attempts stall together, as the redial grace does. That is not done.
