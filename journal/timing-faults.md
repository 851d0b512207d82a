# Making faults fire mid-task, at their stated rate

A benchmark "under 5% faults" means nothing if the faults hit idle workers or never fire. The
platform does not know how long an invocation will run: 180 s in the nightly benchmark, a second or
two in the demo.

## Which invocations

| Option | |
|---|---|
| Independent draws | 500 invocations give 25 faults with a standard deviation of 4.9, and 24 invocations give none in 29% of runs (both computed, not run). Seeds would differ more than designs do |
| One fault at a random place in each stretch of 20, kinds from a shuffled hand (chosen) | 400 draws give exactly 6 kills, 6 duplicates, 3 and 3 cuts and 2 freezes, for each of 200 seeds in `FaultDeckTest` |

The first invocation always gets a fault, so a run of a dozen on two cores sees one. That errs
against Mayfly, by less than one fault a run.

## When

Only the last of these was built.

| Option | |
|---|---|
| At the first `attempt-running` | Always fires, but a kill then loses no work, which flatters recovery |
| Uniform over the lifetime | With 180 s of work in a 600 s lifetime, 70% never fire |
| Uniform over a running mean of past invocations | Nothing has ended when the first wave is dealt, and a short warm-up job would pull every fault to the start |
| Uniform over a window of working time, with misses passed on | Chosen |

The host counts working time from the worker's output and sets the fault off itself, so no network
hop lies between seeing that the worker is mid-task and the signal. A fault whose run ends first
goes to another run, with a new moment within the time that the first one worked.

One run with a stub worker: 500 invocations of 2.4 to 3.6 s and a 3 s window. 25 faults were dealt
and 25 fired, all mid-task, from 0.13 to 2.93 s into the task with a median of 1.57 s. The cost is a
setting: a window much shorter than the invocations keeps the faults near their start.

## Duplicates at the concurrency limit

The benchmark caps concurrency at its slots. A duplicate that waited for a slot would not run beside
its original, and one that was never counted would hand the job free capacity. So it starts at once
and then counts against the limit. The excess lasts until any invocation ends.

## Faults before a task runs

Counting only time inside tasks meant that no profile fault ever hit a worker that was dialling,
fetching or restoring. Counting all of an invocation's time would not have helped: those phases are
about 0.3 s of 180, so one fault in 600 would land there. Every fifth fault is therefore aimed at them.
A kill that early loses no work, so it is cheaper than the fault that it replaces. A freeze or a silent
cut may be dearer, since it holds a slot and there is no lease to expire.
