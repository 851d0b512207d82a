# A full loop

## The problem

On [the fleet of 10,000](where-the-time-goes/beside-the-last-release.md), slots waited for the log for 8.5% of their time, and the gateway went 10 s without an answer from the leader. The leader's logs were not fetched, but the job's timeline dates the trouble.

| Attempts that began at | Their median wait for the log, s | |
|---|---|---|
| 27 to 42 s, merges | 0.2 to 0.4 | Up to 1,000 checkpoints a second were taken in this time |
| 54 to 66 s, scans and merges | 4.0 to 6.2 | Splits, flushes and results come together. Merges were planned about once a second, and before that three or four times |
| From 75 s | Under 0.1 | Most of the scan's tasks had finished |

So it was no single long step. The leader was behind for the 20 s in which the scan ended.

## What it was not

I suspected questions, snapshots and large records, and timed them in the fleet model, on the quick compiler alone, as that leader had.

| Suspect | Measured, in one run |
|---|---|
| A snapshot | 0.07 to 0.16 s for up to 54 MB, without the disk |
| Large records | At most 3 MB of them in a second |
| One costly step | None stands out. With the usual compilers, reviews take 29% of the core's time, frames 24% and entries 22% |
| Status | Not timed. It makes a few passes over the leases, as the tick does |

The core used at most 0.45 s of any modelled second on this machine, and 0.1 s in the middle of the scan. But [an earlier fleet's](where-the-time-goes/with-the-redesigns-whole.md) leader used 0.4 to 0.5 s there, even with the optimising compiler.
Its machine gives a third of its four cores to the tunnel that carries its packets. A loop that is half busy in the middle is more than full at the end.

## A model whose leader takes time

[A patch](a-full-loop.patch) to the fleet model of 05e95584 queues the leader's steps as the server does, and charges each its measured processor time, multiplied by `-Dslow=N`. `-Dlanes=true` gives it two queues. It is not part of the model, since a seed then no longer gives the same run. The model has since gained one queue with fixed costs, and so lacks the gain below.
I chose the factor that made it look like the fleet, so it shows that an overloaded loop is enough, and does not prove that nothing else was wrong.

A commit stood in the loop's one queue up to three times: as a frame, for a free place among the entries in flight, and as an entry. Only the first of those waits does any good, since heartbeats are merged there.

| Option | |
|---|---|
| **Let the log's entries, chores and clients pass the fleet's frames** | Chosen. The tick stays behind the frames, so it finds no worker silent that has been heard |
| Let commits pass heartbeats too | Not built. A connection's frames must stay in order |
| Fewer heartbeats in a large fleet | Not built. It would spare the tunnel and the network threads too, which use more than the loop, but every remedy for a silent worker would come later |
| Make the core cheaper | Under a fifth looked avoidable. A busy worker's place is no longer updated after each heartbeat, and no tasks are sorted when none need yield. The model's results are the same, and the core took 8.8, 10.2 and 10.8 CPU-seconds against 9.8, 10.7 and 11.1, in pairs on a busy machine. The tables below are without it |

These are **modelled**, for `wide` with seed 1. Each pair ran side by side on a busy machine, three times. With a leader that takes no time, the job took 80.3 s at 05e95584.

| | One queue | Two |
|---|---|---|
| *The quick compiler, times 9* | | |
| Seconds from the launch to the result | 98.4, 98.0, 101.9 | 92.2, 97.6, 98.0 |
| A commit's mean wait, s | 4.1, 4.6, 5.0 | 2.1, 3.1, 2.8 |
| Healthy leases that were ended | 41, 28, 26 | 0, 18, 14 |
| *The usual compilers, times 8* | | |
| Seconds from the launch to the result | 88.6, 90.3, 89.5 | 86.5, 85.4, 86.2 |
| A commit's mean wait, s | 2.5, 2.4, 2.4 | 1.3, 1.1, 1.2 |
| Healthy leases that were ended | 3, 0, 31 | 4, 30, 23 |

The patch has its own copy of the two queues, so these figures are not of the server's code. A question now waits for at most one batch of 512 frames, which `DriverTest` shows. The loop is as full as it was.

The real server neither gained nor lost clearly where the door keeps the queue short. In `bench scheduler --parts crowd --workers 6000`, on a busy machine, all had a task after 8.0, 5.5, 6.2 and 6.0 s at a07406ac, and 9.1, 5.6, 4.8 and 5.6 s at 3b5401be.

## The leader's work for a new worker

The fleets granted about 1,000 first tasks a second. `bench scheduler --parts launch` with TLS used 28 CPU-seconds for a leader's first 3,000 workers and 11 for its second, in one profiled run on a busy machine.
Half went to the compilers, 19% to the workers' connections, 11% to the calls to the platform, and 8% each to the loop and the log. The largest single item that could go was the compression of the certificate, at 1%. So I changed nothing there.
