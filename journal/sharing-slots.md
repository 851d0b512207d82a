# Sharing slots in the midnight burst

## Problem

The scheduler began with max-min shares between analysts, enforced by yields. In `bench night`, 200
jobs arrive within 5 s on 200 busy slots, and an even share drops to about two. A small job of five
tasks then runs in three rounds: the slowest ones spent 0.8 to 4.3 s waiting for their last grant.

"The p95 time is within twice idle" has two readings. Max-min passes the loose one, the ratio of the
two p95s (1.53), since the longest small jobs set both. It fails the strict one, the p95 of each
job's own slowdown (2.01 and 2.22 in two runs). We took the strict one, and report both.

## Options

A queueing model (`alternatives`, `SharingComparison`) ran the benchmark's workload, without faults
or refusals, for 15 seeds. Median, with the worst in brackets:

| Policy | p95 slowdown in the burst | Slots not working, % | Yields | Longest wait with no slot, s |
|---|---|---|---|---|
| Max-min | 2.07 (2.41) | 0.8 (0.9) | 1,414 | 0.1 (0.3) |
| Max-min with no shortest turn | 2.06 (2.64) | 0.9 (0.9) | 1,457 | 0.0 (0.0) |
| A tenth of the slots reserved | 1.57 (2.07) | 10.7 (10.7) | 1,351 | 0.1 (0.2) |
| Least recent use first | 2.48 (2.92) | 1.7 (1.9) | 10,513 | 44.2 (50.6) |
| A head start for jobs that may be small | 1.13 (1.19) | 0.9 (0.9) | 1,532 | 0.3 (0.7) |

Recent use looked like the natural answer and came last. In a burst nearly everyone is a newcomer,
wide jobs included, so it separates nothing, and it shuts the big jobs out. Only one setting of it
was tried (a 60 s half-life). What does separate jobs is their number of tasks, known at submit, and
then the time that they use. A head start goes by both.

## What real processes added

Two-minute nights, seed 1, one run each, on a shared machine at loads of 100 to 350. The figure is
the p95 slowdown in the burst.

| Version | Figure |
|---|---|
| Max-min | 2.01, 2.22 |
| First head start | 1.46, 2.22 |
| With the three changes below | 1.36 |

The second run of the first version was no better than max-min. Part of that was the machine, but a
breakdown of its slowest jobs, which the benchmark now prints, showed more:

- Each head start cost its analyst a flat 20 s, so those who had run two tiny jobs had none left.
  It is now charged for what it uses.
- Jobs waited 250 to 500 ms for a grant, which is the 500 ms shortest turn: in a burst most attempts
  are young. The turn is 100 ms while a head start waits.
- Shares counted slots that were not in hand, and one or two of the 200 were usually missing. A head
  start now takes from the slots that are held.

Charging by use would let a stream of small jobs beat an even share, so debts are paid back only
while an analyst holds less than half of one.

On 20 slots, three small jobs waited 1.8 s just after the leader's crash. That led to one more flaw:
a new leader gave fresh head starts to old jobs with few tasks left. It now estimates what a job has
used from its age.

Noise slows the idle run too, and once made the night look faster than idle (0.96). So the benchmark
also compares each job with its tasks' paced length, which noise can only make worse.

## Missed at the first release

With the leader killed in the middle of the burst (`--crash-at 17s`), the figure was 3.5, and 5.4 in a
second run that shared the machine with a build. Every job was still published once and exactly. The
slow jobs lost time in every phase, uploading and publishing too, so no sharing policy would hide it:
a failover of a second or two is longer than these jobs are.

## Head starts in order of size

Once a job with its own code had a process to itself, every slot that changed hands cost a cold start, and
the burst's p95 rose to 1.9 times idle on 60 slots and 3.5 on 200. The guess was that the cold starts
themselves were the loss, and that spare workers started ahead would be the cure. With the platform's
limit equal to the slots, though, a spare is a slot taken from someone, and in the burst the small jobs
want every slot anyway.

Real runs on a shared machine were too noisy to compare policies. So the product's scheduler core and lease
keeper ran the benchmark's nights in simulated time, with 28 cores for the workers, 0.38 CPU-seconds for
each process, and no faults. The model was not kept. Its timelines showed something else: half of the
medium jobs have under 20 tasks, so they get a head start too. Served oldest first, such a job took 15
slots ahead of the small jobs behind it, used up its allowance within a second, and gave them all back.

The figures are the p95 seconds of small jobs in the burst, as the median of nine seeds on 60 slots and
five on 200. Idle, it is 2.6 s.

| Order of head starts | 60 slots | 60, long calls and the leader killed | 200 slots | Starts in 10 s on 200 |
|---|---|---|---|---|
| Oldest first | 3.29 | 5.73 | 4.82 | 787 |
| Fewest tasks first | 2.80 | 4.33 | 3.50 | 739 |
| Submit time plus 1 s a task | 2.80 | 4.33 | 3.45 | 759 |
| Oldest first, with two slots for a job of over eight tasks, until they prove long | 2.89 | 4.47 | 3.73 | 694 |
| **Submit time plus 1 s a task, and only the slots that it could keep for 1 s** | 2.60 | 3.68 | 3.45 | 674 |

Fewest first can pass a job for ever, and the sum cannot. A limit of five tasks did a little better still
(3.15 s on 200 slots), but five is the benchmark's own size of a small job. Evicting a young attempt
before its heartbeats show it to be blocked gained 0.1 s, and was dropped.

With a core for each worker, even oldest first took 2.87 s on 200 slots. So on one machine the burst is
also short of CPU, and [cheaper starts](the-cold-worker.md) are the other half of the cure.

One case had no bound at all. A job's oldest attempt was never evicted, so as many blocked jobs as slots
shut a small job out for as long as their calls took. Such attempts now keep only half of the slots
against a head start.

On real processes, on a 32-core machine that ran only these benchmarks, one run each:

| Night | p95 in the burst, s | Idle, s | Ratio | p95 of each job's own slowdown |
|---|---|---|---|---|
| 60 slots | 2.33 | 2.37 | 0.98 | 1.22 |
| 60 slots, long calls, two seeds | 3.39, 4.29 | 2.37, 2.86 | 1.43, 1.50 | 2.06, 2.14 |
| 200 slots | 4.93 | 2.81 | 1.75 | 2.56 |
| 200 slots, the leader killed in the burst | 6.36 | 2.99 | 2.13 | 3.22 |

The first four runs overlapped, with their bursts apart. The strict reading is still missed in most. The
slowest jobs are now mostly those that lost a worker: to notice its silence and run the task again takes
longer than such a job does when idle.
