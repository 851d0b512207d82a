# A task is split only while nobody holds it

A holder's checkpoint has since come to [carry the cuts](early-merges.md#splits), so a split needs no yield.

## Problem

The end of a stage waits for its slowest task while other slots are idle. Splitting the unread
range helps, but the range is also what a live worker is reading, and it reads on while a split is
in the log's queue.

## Options

| Option | Trouble |
|---|---|
| Narrow the range under a live lease, and refuse checkpoints beyond it | The worker may be past the cut already, and then loses its work since the last checkpoint. Every task must cope with a range that moves |
| The worker pauses at a checkpoint, proposes a cut and waits (as Beam does) | A new worker state and message, and a new case in every failover |
| Ask the worker to yield, split the unheld task, and grant the pieces | The parent pays one restore and two more log writes |

## Choice

The third. Fair sharing and crawling workers already need "checkpoint and give the task back", so a
split adds nothing to the worker or to the task interface: a range is fixed for an attempt. The
apply rule is one line, that the task is runnable. It also covers a case that the others do not: a
task whose worker was lost at the end of a stage can be shared out at once.

The price is the restore. A piece is never made shorter than three of its parent's restores.

## A trap

Each child has a failure budget of its own. Splitting on every loss would let a task that kills its
workers breed without end, so a task is split on its first loss only.
