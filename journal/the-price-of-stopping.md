# One owner for taking work away, at one price

## Problem

On two slots with a narrow link, a scan of one zstd and one gzip file failed after 940 s with "took steps without
moving", while a tiny query came every 10 s. Preemption chose the attempt with the least saved state. A zstd
reader saves a few bytes and reads its frame again from the start, so it was chosen every time. Its identical
checkpoints then counted as standing still. Three classes asked for yields, each with its own idea of their cost.

## Options

| Option | |
|---|---|
| The leader infers the cost from positions | It can't tell re-reading from work that moves no position, and learns nothing before the first yield |
| Excuse yields, and change nothing else | The job no longer fails, and never ends |
| The worker reports what a stop would cost | Chosen. It knows its restore and its save, and a scan knows how long ago it passed a place where it can resume |

`Recalls` alone asks for yields, cheapest first. A job's oldest attempt is spared until it has run for twice its
price. One that would lose all its work never gets there, so it runs to its end. That is also the rule for a
long call, which had one of its own. Only whole lives now count towards standing still.

The same scan was run with lives of 40 s, links of 8 Mbit/s and a tiny query every 4 s, once each on a shared machine.
It took 357 s and 42 resumes on 0.2.0, and 144 s and 10 resumes now. At that scale 0.2.0 did not fail outright.
A tiny query's command had taken about 3.5 s while both slots were busy, and now mostly takes under 1 s.

## Twenty queries at once

The guess was that yields wasted the bytes. `bench crowd` showed only 19 of them. Nearly all the waste was read ahead
for hinted tasks, whose job then lost the worker to another analyst. One run each:

| | Bytes against one by one | Median seconds |
|---|---|---|
| 0.2.0 | 1.75 | 19.8 |
| A hint only where the job will keep its worker | 1.08 | 14.6 |
| And a turn of eight prices, so that short tasks finish | 0.99 | 14.8 |

Letting a hinted worker stay with its job would keep the read-ahead, but analysts would no longer take turns. It was not built.

## Many faults

`bench faults` has 40% of attempts go wrong, with a slow store, its outage, the leader's death and cold starts of up
to 4 s. These are seed 1 on a shared machine, where runs of one build differed by up to 0.04.

| | Time against the ideal | Bill against the work |
|---|---|---|
| 0.2.0 | 1.35 | 1.68 |
| A cut-off worker stops waiting once that has cost as much as its work | 1.33 | 1.56 |
| And a silent worker leaves its slot to its backup, with losses measured for each job | 1.29 | 1.55 |
| And checkpoints may come every second, which was only tried | 1.25 | 1.50 |

Time is noisy here. Run side by side with seed 4, 0.2.0 took 1.29 and billed 1.74, against 1.25 and 1.50 with the shorter
wait and the silent worker's slot. Three other seeds of that build, run at once beside a compiler, took 1.31 to 1.40.

Most of the bill outside leases was workers whose dials were refused. They looked like workers whose schedulers were
restarting, and waited out the whole cut with a finished result in hand. Frozen workers remain, and nothing can end those.

These runs also had a worker that hears nothing at all give up after 10 s, not 15. That part was never measured alone.
It made `FencingTest`'s worker end before its cut of 12 s did, and the test's cut was shortened to suit. That was
the wrong way round, so the 15 s and the 12 s are both back. By arithmetic, it costs at most 5 s of one worker for each silent cut.

The fold that can't be split loses about 8 s to each of three faults, mostly unsaved work, and 2 s to each hand-off. Counting
only a tenth of a background upload as a checkpoint's cost, with that floor of a second, took it from 1.32 to 1.29.
