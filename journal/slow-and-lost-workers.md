# One estimate for slow and lost workers

## Problem

Seven rules judged whether a worker was dead or slow, and three decided that many were slow together.
Each had been added for one incident, and the gaps between them cost minutes. A crawl on a gzip file
was never seen, since speed was measured by position. A slow fetch was never seen, since speed was
measured only after it. A silent worker cost a short stage 3 to 10 s, since the only remedy was to end
its lease, and that has to wait until it is probably dead.

## The model

An attempt's doubt is the time that it has lost beyond what is usual in its stage.
[scheduling.md](../docs/internals/scheduling.md#slow-silent-and-blocked-workers) has the details. Three ideas
replace the old rules:

- Work is measured by position and by bytes, and the better of the two counts.
- "Usual" comes from the stage's own attempts. That covers a stalled store, a loaded machine and a
  mass redial, each of which had a rule.
- Remedies are bets, and a stage may have few that have not paid off. That bounds the cost of whatever
  the first two get wrong.

## Backups

A backup becomes the holder in the record that ends the old lease, so no new kind of record was needed.
`verify/models/commit.pml` fails if a backup may commit, if it outlives a change of head, or if the
sweep forgets it.

The periodic checkpoints of both attempts pause. At first only the backup's did, on the guess that a
checkpoint from a doubtful holder is good news. But a crawling holder saves too, and each save ended
its backup. A slow save is nearly always under way, so the worker also holds back one that it has begun.
The leader repeats whether saves are paused after each redial: a backup that took over while it was
away had otherwise never saved again.

## Comparison

`StragglerComparison` in `alternatives` runs the product's core and lease logic in simulated time, with
20 seeds. Cells are the seconds added to a run with no trouble: the median, and p95 in brackets. The
scan is 200 tasks of 170 s that flush 100 MB at each save, followed by two short merges. The short scan
is 100 tasks of 20 s. The waves are 500 tasks of 2 s on 50 slots, and the gzip job is 20 files of 80 s.

| Job | Trouble | Chosen | Wait for expiry | No backups | Only backups | Old rules |
|---|---|---|---|---|---|---|
| Scan | 5% faults | 2.3 (3.7) | 3.2 (8.0) | 2.3 (3.7) | 2.1 (4.2) | |
| Scan | A freeze near the end | 1.0 (2.8) | 9.3 (11.6) | 1.0 (2.8) | 3.5 (11.8) | |
| Scan | A crawl | 0.3 (5.5) | 49 (64) | 0.7 (5.5) | 3.8 (19) | |
| Scan | A stall in job code | 0.8 (1.9) | 426 (426) | 0.4 (1.3) | 74 (145) | |
| Scan | A call of 30 s | 0.3 (1.2) | 0.4 (1.2) | 49 (57) | 0.4 (1.2) | |
| Short scan | 5% faults | 0.0 (0.3) | 0.2 (8.5) | 0.0 (0.3) | 0.2 (3.3) | 1.5 (2.5) |
| Short scan | 40% faults | 2.1 (3.2) | 8.7 (17) | 2.0 (3.3) | 4.7 (7.4) | 5.5 (10) |
| Short scan | A slow fetch | 0.0 (0.2) | 21 (22) | 0.0 (0.0) | 0.1 (0.4) | 18 (19) |
| Waves | A crawl | 0.0 (1.1) | 9.2 (18) | 0.0 (1.1) | 0.2 (1.6) | 0.2 (4.6) |
| Waves | A call of 30 s | 10 (11) | 10 (10) | 40 (41) | 10 (10) | |
| Gzip | A crawl | 0.0 (1.7) | 323 (511) | 0.0 (1.7) | 322 (510) | 316 (514) |
| Gzip | A freeze near the end | 1.2 (3.5) | 7.8 (12) | 1.2 (3.3) | 1.2 (3.5) | 5.8 (10) |

The old rules ran in the same model with 40 seeds, before they were deleted. Their scan figures are left
out, because the interval between large checkpoints changed afterwards.

Ending the lease at once is as fast as a backup whenever the worker really is gone, and the model has
no silence shorter than 5 s to punish it. It loses where the guess is wrong: a long call is made again
and again. Backups alone lose because one cannot be split, and because a crawler's checkpoints keep
ending it. So the product uses both, by what each would cost.

On real processes, one run of `./mayfly bench recovery` on a shared machine had a frozen worker's task
running again after 2.0 s, against 10.0 s before. Its job with four stragglers took 1.14 times the
ideal, against 1.40. The losing policies ran only in the model.

## Wrong guesses

- Any lead in position was enough to overtake. Two attempts that stop in the same call report slightly
  different positions, so the backup unseated the holder and the call began again: 23 s added to the
  waves, where 10 was unavoidable. It now takes a second of work.
- A holder that recovered always won. After a slow fetch on gzip, that threw away a backup which was 18 s
  ahead. Bytes now decide.
- A backup that stood still too was left alone. But what blocked both may have passed.
- Job code that stood still never lost its lease. With saves two minutes apart, its backup then added
  74 s to the scan.
- Silence was judged for each worker alone, so a cut of all connections for half a second started backups.

## Zombies that hold a place

With a platform limit equal to the slots, a zombie's replacement is refused. In `bench nightly --slots 24
--faults 40% --faults-per attempt --waves 8 --task-time 10s`, about 16 of 24 slots worked. A cut-off
worker waited 90 s, because it cannot tell its own cut from a restart of all the members, which leases
must survive. A shorter wait for all would break that. But a member that is down refuses a dial, so a
worker that gets nothing at all back now waits only as long as its unsaved work took, and at least 15 s.
One run each went from 1.67 to 1.54 times the ideal. Frozen workers, and cuts that reset connections,
still hold their places. Only a platform limit above the slots helps with those.

## A new leader in a burst

A new leader invokes workers before the old ones have found it, and is refused. It then waited for
reports of ended invocations before it sent more, but those of the old leader's never reach it. Small
jobs with their own code end their workers, so the fleet fell from 47 to 11 of 60 within 1.2 s. An
inherited worker's place now counts as free 50 ms after it has left.

## Still open

[Real processes and an ablation](stragglers-on-real-processes.md) later changed several of these rules, and the
model's jobs, so the table above no longer repeats.

The aim was less code, and there is more: about 750 lines against 470, with as many constants. A task of
one second on a worker that is three times slower is not helped, since doubt needs two heartbeats.
