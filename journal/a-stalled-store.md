# Attempts that wait for a stalled store

The rules for slow and silent workers below were later replaced by [one estimate](slow-and-lost-workers.md).

## Problem

In [the big job](thousand-machines.md#with-outages), a silent MinIO node held up most tasks for 30 s.
The leader ended 566 attempts as stuck, though their successors used the same store.

## Options

Only the last was built.

| Option | |
|---|---|
| Stretch the stuck limit when many attempts stand still | A job whose every task spins would take four times as long to fail |
| Never call a worker stuck while it waits for storage | One worker with a bad link would hold its task for the storage client's whole 90 s |
| Excuse those that wait for storage, when at least 8 and a twentieth do | Chosen. Heartbeats say whether the worker waits |

In three runs with a silent storage node, none was ended as stuck, against 566. The stall itself is
MinIO's and remains: a task that touches that node's set waits for about 26 s.

## Uploads that outlive their attempt

The [promise check](promise-check.md) then held every write, and a job failed without naming storage.
Ended attempts' uploads still had all 8 transfer threads, so a new attempt had no request open to report.

| Option | |
|---|---|
| Count a queued write as a wait for storage | It would also blame storage for a write behind the attempt's own large, healthy ones |
| Interrupt an ended attempt's uploads | A blocked socket notices only at its deadline, up to 40 s later |
| Give a new attempt fresh threads if the old ones are busy | Chosen, and the only one built. All 229 attempts then named storage |

The memory that the threads left behind hold under large writes was not measured.
