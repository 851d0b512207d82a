# One failure budget a task, charged by cause

Storage failures have since [become free](whose-fault.md).

## Problem

Three tries a task fails 85% of 15,000-task jobs at 5% kills. No limit lets a task that halts its
JVM run for ever. A bad host looks exactly like a bad task to the task that keeps landing on it.

## Options

1. A counter and a limit for each cause, in the applied state. A task that alternates between causes
   gets the sum of the limits, and changing a limit changes how an old log replays.
2. One budget of 1,000, with the charge written in each record by the leader.

## Choice

The second. Bad input costs 1,000, job code 334, being stuck 250, and a lost worker or a storage
failure 50. Any checkpoint that differs from the last restores the budget. At 20% faults an attempt,
twenty losses in a row have a chance of 10^-14. Since the leader prices each failure, it can use
what only it knows, and replay stays deterministic:

- Failing again on the same host costs a quarter, if there are other hosts.
- A host on which three different tasks fail in a row, while the same job makes progress elsewhere,
  costs nothing and gets no tasks for 30 s. "The same job" matters: without it, one doomed job beside
  a healthy one would put every host in quarantine.
- The bad host's workers are kept idle rather than dismissed, or the platform would hand the same
  warm sandbox to the next invocation.
- Running out of time is charged only to an attempt that had a fresh worker.

A task that steps for ever without moving shows progress in every heartbeat and hands off politely.
It is caught by its checkpoints: one and a half lifetimes of identical ones fail the job.
