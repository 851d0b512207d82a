# Faults on separate machines

## Problem

On one machine nothing is ever partitioned and a killed process loses no write. MinIO had also only
run as one process under our client. So the vote floor, the redial and the storage client had not met
the faults that they were written for.

Machines could not be had for the first hour, so I began with ten network namespaces on one busy
machine (load average 150 to 210), dropping packets with false neighbour entries. That found both
faults below. The later runs on ten real machines found no more.

## A wrong way to measure

I first took the gap between commits of the nightly job, with 5 s tasks. It was 5 s with or without a
fault: the largest tasks start first, so a wave's tasks are of one size and end together. `chaos load`
commits about 20 times a second, unevenly, and is what the figures use.

## A cut-off leader dismissed workers too early

With the leader cut off from its followers but not from its workers, 7 tasks restarted in two tries.
Killing, pausing and fully isolating it had restarted none. The workers had dropped their leases
about a second into the cut, and the next leader waited out a full lease for them.

A worker counts as idle once it has sent its result, so that one log write can carry that commit and
its next grant. After the idle timeout of 1 s the leader dismissed it, with the commit still waiting
for a majority that never came. Only a leader that can talk but not commit shows this. No promise
broke, which is why the simulator passed it.

| Option | |
|---|---|
| Start the idle clock when the commit is applied | Needs a second place that touches the clock, and a worker must still be idle for placement |
| Never dismiss a worker that the log may show a lease for | Chosen: one filter. The same schedule then restarted no task |

## MinIO denies objects while it heals

One MinIO node of four was down for 10 s, and 80 s later another was emptied. A published manifest
then read as missing, from two endpoints, while every listing showed it. File times showed why: it was
written while the first node was down, and for 100 s only two nodes had it. Nothing was lost.

My first reproduction read through the two nodes that had the objects and saw no error. Through the
other two, whole batches of 100 reads got `NoSuchKey`. With 2,000 objects in that state:

| Client | Falsely missing, of 400, early in the heal | Some seconds later |
|---|---|---|
| Asks a second endpoint | 133, 0, 133, 0 | 200, 102, 223, 7 |
| Asks a majority, which must include a holder | 0, 0 | 152, 34 |
| Asks a second, then lists the key, and retries if it is listed | 0, 0 | 0; the other run was still retrying when its 75 s were up |

I had pushed the majority rule before I measured it, and it was wrong: later in the heal the holders
deny the object too. The listing costs one request for each key that really is missing, and only with
several endpoints. Such reads are now slow rather than wrong. The schedule that had failed then passed.

## A silent MinIO node stalls the others

A killed node cost no visible time. One that was cut off held up writes through the other three until
MinIO dropped it ("last pong too old (20s)"). Commits paused for up to 13 s at a time, and 1 and 6
attempts in two runs were ended as stuck. No choice of endpoint avoids this, so it stays.

## Two members down is a wait

Twice the gap was 13 to 14 s. Each time I had paused the leader 7 s after restarting another member,
which the leader had not yet reached on that loaded machine. That is two of three away, and commits
went on when the paused one woke.

## Ten machines

Three schedulers of 2 cores, four MinIO nodes of 2, two hosts of 4, and one of 4 for the platform and
`chaos load` with 8 analysts. One run of 265 s, 778 jobs, all five promises kept. A power cut drops
unsynced writes. Partitions went to each member in turn; these are the ones that hit the leader.

| Fault | Gap between commits, s | Tasks restarted |
|---|---|---|
| Leader killed | 0.96 | 0 |
| Leader paused for 11 s | 1.82 | 0 |
| Leader cut off from everything | 1.49, 1.58 | 0 |
| Leader cut off from its followers only | 1.69, 1.79, 1.78 | 0 |
| Leader hears, but is not heard | 1.63, 1.74 | 0 |
| Power cut of the leader | 1.14, 1.05 | 0 |
| Power cut of all three, restarted after 1 s | 7.46 | 0 |
| Power cut of a MinIO node | 1.11 | 0 |
| A follower emptied; a second MinIO node emptied | 2.04 at most | 0 |
| One host of two cut off for 22 s | 8.66 | 3, on expiry |
| Power cut of the bundled store, restarted after 2 s (a run of its own: 264 jobs) | 3.67, 3.50, 3.94 | 0, and no roll-back |

Disks were emptied in place. `member replace` onto a new address, and TLS, were not run here.
