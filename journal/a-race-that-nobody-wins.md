# A race that nobody wins

## Problem

One run of the whole suite failed in `ReplicatedStorageTest`: a task that the test held at position 35
made no checkpoint for three minutes. Checkpoints were due every five seconds. The run's folders were
not kept, so there was only that message.

## Finding the cause

Ten copies of the test on three cores all passed, but their audit trails were not what the test's author
had pictured. In nine of them the held task got a backup. A held task takes 50 empty steps a second, its
three peers had finished, and so to the leader it was a straggler. The checkpoint that the test waited
for was the one that a move asks for.

A backup pauses the checkpoints of both attempts, so the next question was whether a race can go on
for ever. It ended if the backup got ahead, if the holder recovered, or if the backup went silent or
stood still. Nothing ended it when both attempts moved and both were slow.

| Attempt to reproduce it | Result |
|---|---|
| Freeze the holder until it has a backup | Passed 4 of 4. A gap between heartbeats resets the lag, so the holder counted as recovered |
| Delay the holder's fetch of its JAR by 3.5 s | Passed 9 of 9. The JAR's bytes made one healthy heartbeat, which is also a recovery |
| Block one step of the holder until it has a backup, and then let it go on | **Failed 4 of 4, with the same message** |

The unchanged test then failed by itself in a run of the whole suite on five busy cores. Its audit trail
ends with the grant of a backup, just as the reproduction's does.

The first two were wrong guesses, and show why it was rare: the stall must come after the fetch, and the
heartbeats must go on through it. Each step of a held task writes a file, and MinIO had just formatted
four drives on the same disk, so a stalled write is the likely trigger. That part is inferred.

It is a fault of the product. A task with expensive rows, which stalls once for a second, ran twice and
saved nothing until its worker's hand-off, up to ten minutes later. One kill of each would lose all that.

## Options

| Option | Why not, or why |
|---|---|
| Let the holder save during a race | Each save ends the backup, which is [why they pause](slow-and-lost-workers.md#backups) |
| End every race after a fixed time | A healthy backup may need minutes to catch up with a holder that has large state |
| **End it when the holder moves and the backup has lost half as much time as the holder** | Chosen. It mirrors the rule for two attempts that stand still. The one that has done more stays, and the bet is not refunded, so the task is soon left alone |

`BackupTest.aTaskThatCrawlsOnBothWorkersSoonSavesAgain` fails without it.

## The tests were at risk too

About twenty system tests hold a task and then count its attempts, or signal the process that ran it
last. They were written before backups. Since then, any stall of a second could add an attempt, which
is right for the product and fails the test. Loosening each count would have hidden the restarts that
they exist to catch. So the scheduler has `--no-remedies`, and a test cluster uses it unless the test
asks otherwise. The counts stay exact. The tests of exact output under random faults, of clean-up and of
stragglers keep the remedies, as do all chaos scenarios and the simulator.
