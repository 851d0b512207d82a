# The big job at full width

## What could be had at first

The aim was 3,000 workers and 15,000 tasks on 1,000 machines. Four requests for ten machines were
refused. Two requests for 100 more gave 76 and 87, and one for 890 was refused. So the full job ran on
76 and on 173 machines, at about 51 and 19 workers a host rather than 3. [A second attempt](#the-second-attempt-557-machines)
reached 557. Each figure is one run.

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
longer split. The machines had gone by then.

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
stretch when many attempts stall together, as the redial grace does.

## The second attempt: 557 machines

A request for 100 machines was refused, so I started with 5 and added to them. Asking for 95 more gave
85, 300 gave 256, 600 gave none, and 300 gave 211. Each addition took up to 10 minutes, during which
the fleet stood idle and was paid for. Another would have left too little budget to run the job.

### Sizing the store

The three last stages above all ran at 2,000 to 2,400 reads a second, whatever their number of pieces.
So the limit was the store. With one erasure set of 12, every read involved all 12 nodes. I gave it 32
nodes of 4 cores in sets of 8, a third more cores. With the merge no longer split as well, the exchange
fell from 17 s to 8.7 s.

### The rehearsal, on 90 machines

This time I kept each job's timeline, and split the slots' time into waiting, holding a lease and idle.

| Run | Change | × ideal | Scan's last 30 attempts, s | Merge, s | Last stage, s | Reads | Writes |
|---|---|---|---|---|---|---|---|
| 1 | The larger store | 1.166 | 4.4 | 3.8 | 4.9 | 58,791 | 88,352 |
| 2 | [Rarer checkpoints](when-to-checkpoint.md); connections reused | 1.134 | 1.1 | 3.7 | 4.1 | 58,097 | 38,589 |
| 3 | [One read a partition](exchange-requests.md); with outages | 1.266 | 1.1 | 11.6 | 2.7 | 54,695 | 46,062 |
| 4 | A short first connect | 1.146 | 6.3 | 3.3 | 2.3 | 50,012 | 39,557 |
| 5 | [A shorter wait for silent workers](the-end-of-a-stage.md) | 1.116 | 1.4 | 3.5 | 2.3 | 52,049 | 39,510 |

Single runs can't rank these. Whether a worker went silent in the scan's last seconds moves the
total by 5 s, and the mean wait for a first task drifted from 9.5 to 6.5 s with no change aimed at it.
Only the counts and the last stage's time are clearly the changes' doing.

Run 3 was the surprise. The storage node had been gone for 80 s, and MinIO had long dropped it, yet
about a third of the merge's attempts took 4 s or more. Each worker finds out for itself that an
endpoint is silent, at 5 s a time, and a merge worker's 16 parallel reads reach endpoints that it has
never used. A first connection now gets 0.5 s if there are other endpoints. In the two later runs with
outages the merge took 3.7 and 4.5 s.

Taking endpoints strictly in turn also meant that a worker hardly ever reused a connection: the store
accepted 0.9 connections for each request. Preferring a connected endpoint made that 0.6, though
rarer checkpoints now let more of them expire.

[a-stalled-store.md](a-stalled-store.md) has what was done about the attempts that were ended as stuck.

### Two more wrong guesses

I expected 520 hosts to take 4 s off the 53 hosts' time, and so to reach 1.10. The first task did
come 2.3 s sooner, but the job took 200.7 s against 201.0. The store is the same, and 3,000 workers that start
together all ask it for one 4 MB object. The storm shows the price: 7.3 s with one payload, and 4.2 s
with a payload each, which spreads over all four sets. The exchange was also 1.5 s slower, probably
because a one-core host shares that core with its tunnel.

I also expected a few hundred host links or the redial of 3,000 workers from 520 machines to trouble the
platform or the leader. The platform used 0.05 of a core and the leader 0.65.

### Not tried

| Idea | At most |
|---|---|
| Store a wide stage's payload several times, and let each worker pick a copy. It changes the plan's format, and helps only stores that keep an object on few nodes | 3 s |
| Start merge tasks as their producers finish. The log would have to know which tasks read which | The merge's 4 s |

Either might bring the job to about 1.10. No budget was left to measure them at this width.
