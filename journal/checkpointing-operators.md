# Checkpointing joins, groups and sorts

## Problem

A worker can checkpoint only between steps, and a step must be short. Operators hold hundreds of
megabytes, one input row can become millions, and there is no local disk. A checkpoint that ended an
exchange segment would also add a request for every consumer.

## Design

A stage is a chain that is pulled one batch a step, and each link saves its own place. Pushing
batches would be simpler, but a join on a hot key could not then pause in the middle of one.

Everything large goes through one structure, the spool: a queue of checksummed blocks whose older
part is in state objects. A checkpoint names those and writes only the tail. A tail under 256 KB goes
into the checkpoint's own state, so a small checkpoint is one request at most.

| Part | Saves | Considered instead |
|---|---|---|
| Exchange writer | New blocks, as state | Ending the segment: seven checkpoints would be eight times the reads |
| Partial aggregate | Nothing; it empties into the writer | Saving the table, which is rewritten every time |
| Final aggregate | Groups changed since the last checkpoint | Recomputing from the segments, which never ends if a partition outlasts a worker |
| Join | Where its chunk of the right side starts | Saving the table, which committed segments already hold |
| Sort | The rows in memory, as one more run | |

The alternatives were rejected by reasoning and not built.

A full aggregate table keeps its groups and spills other keys' rows to eight buckets, so every pass
finishes a table's worth. A join whose right side does not fit takes it in chunks and replays the left
rows with a matched flag. That is quadratic where recursive partitioning is not, but it is one
mechanism, and it also covers a hot key and a join with no key. The planner's partitions make a second
chunk rare.

A function's speed is unknown, so its operator starts by asking the scan for one row and grows to what
takes 20 ms. Asking for full batches would leave seconds of claimed input that no split could take.

## Evidence

1,200 random plans under checkpoints, kills, splits and a 140 KB budget for half of them matched a
plain interpreter. One 2 GB worker grouped 40M distinct (user, URL) keys from the 3 GB input in 24 s,
in a job with 760 storage writes in all.

## A mistake

The first filter pushdown merged stacked filters into one AND. AND goes on past a null, where a filter
does not, so a division could have met a row that its guard had dropped. Rereading found it, before any
test did. Each condition is now its own filter.
