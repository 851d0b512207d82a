# When to checkpoint, and when to hand off

These rules came from arithmetic, and at first only the save and restore times were measured.
[The last section](#before-the-last-wave) compares two of them under the nightly benchmark. [saving-large-state.md](saving-large-state.md) has
their one run under the real cap.

Young's interval, `√(2CM)`, minimises the mean loss. With a checkpoint cost `C` of 0.1 s and a worker
lost every 5,000 s, it is 32 s, nearly a whole 36 s task. But a stage ends with its unluckiest task,
and a kill in the last wave would add most of a task to the job. A fixed 5 s timer bounds that, and
ruins a task whose state takes 5 s to save. So the interval is the smaller of Young's and `100C`:
cheap checkpoints come every 5–10 s for about 1% of the time, and dear ones follow Young. The 5 s
floor holds 3,000 workers to 600 checkpoints a second.

The hand-off margin needs a save time before any save has happened. The first guess was state size
over 40 MB/s. With 300 MB and a 20 s lifetime, that hands off at 7 s and skips the periodic
checkpoint that would have corrected it. Against the bundled store, 800 MiB took 5.5 s to save and
1.6 s to restore, at a peak RSS of 1.69 GiB. The guess is now held between one and four times the
restore that the attempt has just timed.

A hand-off after a single step is progress, and would reset the scheduler's failure budget for ever.
So a fresh worker that worked for under a tenth of its restore time fails the task with `OUT_OF_TIME`.
An old worker returns the task instead, since its short life says nothing about the task.

## Before the last wave

The unluckiest task matters only at a stage's end. While a full wave still waits, lost work is shared
by all slots, which is the case that Young's formula is for. So a grant now says whether that many
tasks wait. One run each, with 3,000 workers on 90 machines and the same seed:

| Before the last wave | Checkpoints | Storage writes | A storage machine's cores, mean | Billed × useful | × ideal |
|---|---|---|---|---|---|
| The smaller of Young's and `100C` | 70,000 | 88,352 | 0.87 | 1.035 | 1.166 |
| Young's | 20,411 | 38,589 | 0.54 | 1.035 | 1.134 |

The second also reused its storage connections, and was luckier at the scan's end, so the time proves
nothing. The gain is over half of the writes, at no cost in billed time. The price comes when many
workers go at once, since each has up to about 30 s unsaved and not 6: about 1 s more of the job for a
tenth of the fleet, by arithmetic.
