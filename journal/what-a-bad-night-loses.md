# What a bad night loses

## Problem

[`bench faults`](the-price-of-stopping.md#many-faults) missed its goal of 1.25 times the ideal, and nothing measured a storm of
payloads. Its `--timeline` now lists every attempt and every worker's run, which is how these gaps were found.

All runs shared a machine at a load average of 50 to 130. "Own cores" means twelve cores that only these benchmarks used, several at once.

## The storm

`--shape storm` has three waves of 100 tasks of 10 s, each with its own 4 MB, and the leader dies halfway. One run each:

| | Against the ideal | Seconds to submit | Then until a slot's first task |
|---|---|---|---|
| 0.2.0, on busy cores | 1.73 | 5.7 | 6.3 |
| Now, on busy cores, twice | 1.36; 1.44 | 2.4; 4.0 | 1.5; 3.1 |
| Now, on own cores | 1.26; 1.24 with another seed | 2.4 | 1.6 |

The leader's death ends no lease. The gain is at the start, where workers are now invoked while the client uploads. What is left is
the hashing and upload of 1.2 GB, and the slowest cold start, since the last slot's three tasks can't be split.

## Hand-offs

The fold's timeline showed three faults in how a successor is invoked. Their gains were not measured apart.

| Seen | Cause | Change |
|---|---|---|
| After most hand-offs a second worker started, and left with no task | The count of workers about to hand off was as old as the last tick | A worker leaves that count when its lease ends |
| A successor that had waited for 3 s was dismissed at the hand-off, and the task waited 3 s for another | The task was neither held nor queued while its checkpoint was in the log | The worker counts until the record is applied |
| Three hand-offs in nine waited about 2 s | After quick starts, or under a new leader, the successor was invoked only 0.4 s ahead | At least 2 s ahead |

## Unsaved work

This is the largest gap. With faults in 40% of attempts, a worker lasts about 25 s, and Young's formula asks for a checkpoint
every 2 s. They came every 5 to 12 s. The estimate began at an hour under each new leader and fell slowly, and no interval could be under 5 s.

The estimate is now the job's own, from counts that are in the log: its slot time over its losses, with an assumed hour that is
divided by the square of those. I rejected the mean of the last eight gaps. A cut-off host would drive it to nothing, and the
tasks that were granted just then would flush every second for the rest of their attempts.

The other half is the worker's: a floor of 1 s under Young's interval, and a task that runs alone counts only its pause as a
checkpoint's cost. These runs were on own cores:

| | 40% faults: time | Its bill | The fold: time |
|---|---|---|---|
| Before, seed 1 | 1.33 | 1.59 | 1.38 |
| With both halves, three seeds | 1.24 to 1.27 | 1.54 to 1.59 | 1.25 to 1.31 |

On busy cores the worker's half gained 0.03 with 40% faults, and nothing for the fold. A snapshot then pauses the task for so long
that the rule backs off, as it is meant to.

The bill still misses its goal of 1.5. Leases take 1.2 times the work, and most of the rest is workers that are frozen or cut off.
The fold still has seven starts of a worker, each with a cold start and a restore.

Side by side on own cores with seeds 1 and 2, the fold took 1.37 and 1.38 without the worker's half, and 1.27 and 1.23 with it.
