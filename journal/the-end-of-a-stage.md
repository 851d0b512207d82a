# The end of a stage

The rules for slow and silent workers below were later replaced by [one estimate](slow-and-lost-workers.md), and that by
[one decision](one-decision-for-the-end.md).

## Problem

The first nightly runs took 1.18 and 1.15 times the ideal. The benchmark was made to print where the
time went. For the second run (500 slots, ideal 180 s, load average up to 120 from other work):

| Phase | Seconds |
|---|---|
| Plan and submit | 0.7 |
| A slot's first task starts, mean | 10.7 |
| The last planned task starts | 193.4 |
| The scan ends | 198.6 |
| The merge and the final stage end | 203.1 and 207.1 |

The guess had been that faults were the loss. They were not: 28 of them cost about 1 s a slot. The
start is CPU: a cold worker uses 0.57 CPU-seconds before it is at its pace, and 500 of them share 32
cores. That is an artefact of one machine, as is most of the last 8 s.

What is the scheduler's is the tail. Largest-first makes waves of equal tasks, so the few slots lost
to faults leave a few whole tasks for a sixth wave. Each started at 193 s, ran for 2 s until its speed
was known, yielded, and was split.

## Options

Measured with `bench recovery`: two waves of 12 s tasks on 24 slots, two crawling workers, a stuck
one, and a last task ten times its planned size. One run each.

| Option | Time against the ideal |
|---|---|
| Plain reassignment: move a slow task whole | 3.25 |
| Also split running tasks once slots are spare | 1.40 |

Reassignment cannot help a task that is slow because of its data. It stays available as a stage with
`minSplit` 0, which is how the benchmark runs it.

## Three changes

- **Split in the queue.** When the queue is nearly empty, a waiting task that is longer than an even
  share of what is left is cut by the stage's median speed, before it starts. That needs no yield and
  no time to watch it.
- **Remember finished attempts' speeds.** The run with plain reassignment showed one yield where four
  were expected. The median was taken over running attempts, and at the end only stragglers run.
- **Half a lease at the end.** Once nine tenths of a stage's tasks are done and slots are spare, a
  silent worker gets 5 s and not 10. A worker redials after 2.5 s, so a black-holed connection still
  keeps its lease. At 3,000 workers some worker is nearly always silent in the last ten seconds.

## Half a lease was still the largest loss

With 3,000 workers, the scan's last 30 attempts took 4.4, 1.1 and 6.3 s to end in three runs. In the
last, one worker had gone silent with 2 s of work unsaved, and the whole job waited 5 s for it.

| Option | |
|---|---|
| A second attempt beside the first | Two live leases on a task, which fencing forbids |
| Always 2.5 s | Throws away a long task's work just as its worker redials |
| Wait as long as the unsaved work took, between 2.5 and 5 s | Chosen. A wrong guess costs about what the wait would have |

The five later runs gave 1.4, 0.4, 2.1, 0.8 and 1.4 s, but that is partly luck. The rule is known to have fired
in the last of them, where two silent workers of the last stage lost their tasks 2.6 and 2.9 s after their grants.
