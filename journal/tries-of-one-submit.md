# The tries of one submit

## Problem

The [promise check](promise-check.md) failed on seed 722. A reservation timed out while the leader was
looking at its path in storage, and a repeat was refused for good. The first try was then logged, and
held the path for a job that no client knew of.

## Options

Only the last was built, and none was timed.

| Option | |
|---|---|
| Remember refused keys in the log's state | Also covers a try that the network delays, but changes the snapshot for a job that never runs |
| Let a newer try cancel an older one | Two clients that send one key at once would each see the other's try end theirs |
| Let a leader take the tries of one key in turn | Chosen. A repeat waits behind a slow look, for 20 s at most |

A plain lock for each key would not do: a waiting try could be overtaken by a later one. A try that
reaches the leader late is still possible, and the manual says so.

## Giving up a try

An interrupted client used to read the job's status and cancel it if it was still reserved. A retry
with the same key could start the job between those two requests, and lose it.

| Option | |
|---|---|
| A cancel that applies only to a reserved job | Still ends the reservation under a retry that is uploading, and uses up its key |
| No clean-up, and a short reservation | A large JAR needs a long one |
| Each try has an id, and the reservation ends when all have released it | Chosen. A killed try never releases, which costs only the wait for expiry |

A reservation that ends unstarted frees its key for a new try, so the retry of an interrupted command
runs. It gets a new job: reviving the old one would race the sweep of its uploads.
