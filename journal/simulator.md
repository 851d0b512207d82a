# The simulator and its oracle

## Problem

The commit protocol was model-checked for one task, without splits, consumers, leaders' soft state or
liveness. Tests with real processes try a few interleavings a minute. Neither says much about a
roll-back that crosses a split and a leader change.

## Choices

**A small Raft, not a queue with a droppable tail.** A queue is a tenth of the code, but it cannot
lose a committed entry, so it could never notice the vote floor missing. Ratis has its own threads
and clocks and does not replay. The model takes every vote and every leader through the production
`VoteFloor`. It does not test that the real transport calls the floor: `VoteFloorTest` does.

**An oracle with its own books.** It rebuilds tasks, leases and named objects from accepted records,
and compares them with what task code really covered. Asking the core whether an object is dead would
have agreed with any mistake in `deadAmong`. It does take the core's word that a job has failed, and
then demands a cause that it saw itself.

**Checks inside the event, not a scan after it.** Most events are ticks and heartbeats, which cannot
change what the promises are about. A seed has about 7,700 events and takes 10 to 13 ms of CPU.

**A different subset of faults for each seed,** at half, normal or triple rate, and none in 3% of
seeds. Some states need calm to be reached: a running job is only swept after two minutes under one
leader. That is still the thinnest spot. `early_delete` is caught by only a few seeds in 3,000.

**A fault for a worker that misbehaves.** A correct worker has one unanswered commit, and repeats are
recognised before the predecessor is looked at, so no network fault reaches the predecessor check.
`SKIPPED_CHECKPOINT` makes a worker go on as if a checkpoint that it never sent had been taken.

## What it found

No broken invariant in production code. The first 1,794 seeds had 21 failures, all the simulator's:

- Its task read a kept object that it was still uploading, and reported it lost. The real worker
  waits for the upload.
- It required members to agree while one was still down from the storm.

Of 8,000 seeds, 25 had a job fail through faults. Reading those showed two things that are not bugs
but are worth knowing:

- A task has one budget for all causes. Two errors in job code and then a run of lost workers, with
  no checkpoint between, fail the job with the last cause only: "the worker died".
- A reservation that looked at storage before another job published there is accepted. Its job runs
  to the end and fails at the seal. Nothing is overwritten, but the work is wasted.

## 100,000 seeds

At commit `997ccae`, `--count 100000 --threads 12`: **no seed failed**. That is 770 million events
and 4,761 simulated hours, in 146 s (17 CPU-minutes) on a busy 32-core machine.

| Reached | Times |
|---|---|
| Jobs that succeeded | 290,694 |
| Jobs that faults failed, for a cause that the oracle accepted | 289 |
| Changes of leader | 426,244 |
| Splits | 185,873 |
| Roll-backs of unfinished jobs | 171,749 |
| Zombies' commits fenced | 43,608 |

The same seeds also passed at `04937f3`, before queued tasks could be split.

## It can fail

`scripts/mutations` at `04937f3`. A run stops at about 20 failing seeds.

| Taken out | Reported as | Lowest such seed | Seeds that failed |
|---|---|---|---|
| The lease check | `FENCING` | 6 | 21 of 125 |
| The predecessor check | `SAFE_RESUME` | 21 | 20 of 405 |
| The vote floor | `DURABLE_JOBS` | 4 | 21 of 124 |
| Refusing a cancel after the seal | `ALL_OR_NOTHING` | 17 | 20 of 374 |
| Split tasks' segments in a stage's list | `EXACT_OUTPUT` | 7 | 20 of 42 |
| Rolling back downstream | `DURABLE_JOBS` | 1 | 20 of 71 |
| The last token in a restored snapshot | `MEMBERS_AGREE` | 1 | 20 of 36 |
| Sparing live attempts in a sweep | `NOTHING_NEEDED_IS_DELETED` | 304 | 5 of 3,000 |
| Waiting for zombies before the last sweep | `ONLY_OUTPUT_REMAINS` | 46 | 20 of 322 |
