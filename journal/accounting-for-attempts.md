# Accounting for each attempt

## The problem

The first table of where a full-size job's time goes needed a sampler on each of 256 machines. Even so it had a row,
"holding a task with the link idle", of up to 25% that it could not divide, and it could only guess why a task was last.
An attempt recorded its start, its checkpoints and its end, and nothing else.

The parts had to add up to the whole, agree with `/proc`, and cost under 1%.

## What a part is

A worker reads, computes and compiles at once, so those three demands conflict unless the parts are chosen for them.

| Option | Why not |
|---|---|
| Time the task's thread: stepping, and each kind of wait | It adds up, but can't agree with `/proc`. Decrypting and compiling run on other threads while that one waits, and they are half of a cold worker's processor time. Each operator that waits must also time itself, and a job's own threads would be missed |
| Two accounts, of the wall clock and of the processor | Each is true, but neither says what would be gained, and a reader must combine them |
| **Book the processor's time first, and leave the rest with what was under way** | Chosen |

So an attempt is at each moment in one state, which follows from counts that `Reads` and `Writes` already had to keep.
No operator was changed, except that the two sources count their rows. "Waiting for reads" then means that the core was
idle while a read was under way, which is the row that the first table lacked.

Two parts were added to those that were asked for, since without them the sum was false: waiting for a core, which was 8%
on a busy machine, and waiting in the job's own code. Processor time beyond the wall clock's, from a second core, is kept
apart.

## Reading the processor's time

| Option | |
|---|---|
| The JVM's management beans | They load a module that a worker does not otherwise need, and give the compilers' time by the wall clock. Not tried |
| `clock_gettime` through the foreign linker | It is exact, but linking is dear in a cold JVM, and it does not tell threads apart. Not tried |
| Every thread's `schedstat`, as the check for a starved worker does | Fifteen files a reading, and a thread that ends takes its time with it |
| **`/proc/self/stat` and three threads' `schedstat`, kept open** | 39 µs a reading in cold code |

The first of those files counts in steps of 10 ms. A task of 8 ms would then often have "waited in its own code" for all
of it. So the ledger may book up to two steps ahead of the kernel when the task waited for nothing, and takes that back
later.

## Where it travels

| Option | |
|---|---|
| In `Usage`, and so in the log, with sums in each stage's state | It would survive a failover. It would also add 60 bytes to each checkpoint record, and 17 numbers for each stage of 5,000 past jobs to every snapshot. Lost and withdrawn attempts, which matter most here, would still have none |
| **Beside each heartbeat, checkpoint and failure, kept in the leader's timeline** | Nothing is logged, so it works at level 6 too. An account is cumulative, so a new leader has a running attempt's whole account after one heartbeat |

The price is that attempts which ended under an earlier leader show as "not reported". An account takes 150 bytes of the
leader's heap, or 15 MB at the timeline's bound of 100,000 attempts. Decisions have the same bound.

When the job ends, its summary goes into the object that already held its timeline, ahead of the attempts. That adds no
request, and no key that an earlier release's `mayfly logs` would print. The summary of 22,627 attempts was 4 kB, and took
0.2 to 0.8 s to make, so it is made on the asking thread and not on the loop.

## Does it agree?

One worker ran the nightly query on 1.9 GB, on a busy machine. A script read every thread's `schedstat` about every 10 ms,
and took the differences over each attempt. Cells are seconds, as the account and then the script.

| Attempt | Whole | Computing | Compiling | Collecting | Not seen by the worker |
|---|---|---|---|---|---|
| The first, with TLS | 1.139 | 0.49, 0.47 | 0.32, 0.32 | 0, 0 | 0.070 |
| The scan | 25.109 | 6.33, 6.33 | 1.12, 1.12 | 0.24, 0.24 | 0.037 |
| The last stage | 1.979 | 0.64, 0.64 | 0.22, 0.22 | 0.09, 0.09 | 0.013 |
| The first, without TLS | 0.680 | 0.35, 0.34 | 0.26, 0.29 | 0, 0 | 0.064 |
| The scan | 24.847 | 5.47, 5.46 | 0.75, 0.75 | 0.18, 0.18 | 0.023 |
| The last stage | 2.133 | 0.76, 0.74 | 0.22, 0.26 | 0.22, 0.22 | 0.018 |

The last column is what the worker's parts lacked of the leader's time for the attempt. It is the grant's way through the
log, and is booked as that. The last row also had 0.02 s on another core.

The marks were checked on the three timelines of 0.6.0. They are those of the first table to 0.1 s, except for the last
worker's start, since the table takes as many workers as ever ran at once and not as many as there were slots.

## What it costs

These are a thread's processor times under the worker's JVM options, in cold code, and three runs agreed within 10%.

| | Each | In a scan at the link's speed |
|---|---|---|
| A read's three calls | 0.30 µs | 0.14% of the time, with TLS's 4,800 reads a second |
| A message's account | 153 µs | 0.015%, for a heartbeat a second |
| An attempt's two other readings | 78 µs | |
| Finding the JVM's threads | 2.2 ms, once for each process | |

So it costs under 0.2% of a scan, and passes 1% for an attempt of under 25 ms on a cold worker.

## Why the last were last

Each cause is priced against the stage's typical task, scaled to the late task's work, and the dearest is named. Three
first guesses were wrong.

- **A hot key was called a slow host.** With three times the rows in the same bytes, time moves from waiting for reads to
  computing, and the computing alone looked excessive. No part may now cost more than the whole task took beyond the usual.
- **The last tasks are often innocent.** On the timeline of 10,000 workers, the last three were children of 3 s, split off
  at 110 s from one task that had gone unsplit for a minute. All three were "waiting for others". A late child's parent is
  now judged instead. That timeline does not say which planned task each came from, so only a test shows the mend.
- **A merge lost "135 s"** by beginning that long after its stage's typical task. Lateness is now counted from the moment at
  which half of the stage's workers were done, which gives 6 to 9 s, as the first table had found by other means.

A slow host and dearer rows can't be told apart from one attempt, and the words say so.
