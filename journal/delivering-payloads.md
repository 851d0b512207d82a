# Delivering payloads

## Problem

3,000 workers each need about 4 MB at the same moment: 12 GB. Whatever carries it must not cost a
lease, and the scheduler has a 1 GB heap.

## Options

1. **Inline.** The payload is queued whole behind the grant, with no pacing.
2. **Inline, patient.** The same, but the worker takes any arriving byte as a sign of life. Without
   this, option 1 would be a straw man.
3. **Credits.** 64 KiB chunks on the control connection, two outstanding for each worker and 64 MiB
   for the fleet. A redial resumes.
4. **From storage,** by hash, on a connection of its own.

`PayloadComparison` runs all four around the product's core and the product's lease logic, on
loopback sockets in one process. It is a model in these respects: the log is in memory, workers are
threads, and links are token buckets (10 Gbit/s for the scheduler, eight such for storage, 625 Mbit/s
for a worker, and 2.5 Mbit/s for 2% of them). Chunks travel at a sixteenth of their size and are
charged in full. The scheduler gets its copy of the payloads for free, which favours options 1 to 3.
Payloads are distinct and log-normal with a mean of 4 MiB. Workers start over 2 s.

One run each, on 32 cores with a load average near 170 from other work, which inflates every
heartbeat figure. Slow downloaders are left out of the times and heartbeats.

| Way | Workers | p99 running, s | Redials | Bytes sent / needed | Heartbeat p99, ms | Scheduler's buffers, MiB |
|---|---|---|---|---|---|---|
| Inline | 100 | 3.3 | 5 | 1.01 | 92 | 93 |
| | 500 | 2.7 | 36 | 1.01 | 41 | 425 |
| | 1,000 | 4.3 | 130 | 1.15 | 1,011 | 1,798 |
| | 1,500 | 6.5 | 397 | 1.34 | 1,502 | 2,688 |
| | 2,000 | 24.8 | 4,996 | 3.54 | 1,525 | 5,226 |
| | 3,000 | 1,807 not running after 45 s | 36,365 | 4.28 | 1,599 | 9,310 |
| Inline, patient | 1,000 | 6.9 | 0 | 0.98 | 1,091 | 2,151 |
| | 3,000 | 10.4 | 0 | 0.99 | 6,837 | 8,985 |
| Credits | 1,000 | 4.3 | 0 | 0.99 | 144 | 64 |
| | 3,000 | 11.6 | 0 | 0.99 | 263 | 64 |
| | 8,000 | 32.1 | 0 | 1.00 | 245 | 64 |
| Storage | 1,000 | 2.2 | 0 | 0.99 | 16 | 0 |
| | 3,000 | 3.9 | 0 | 0.99 | 178 | 0 |
| Storage with one link | 3,000 | 13.3 | 0 | 0.99 | 106 | 0 |

Bytes fall short of 1 where slow downloaders had not finished when the run stopped.

## Where each starts to repeat work

The expectation was that inline delivery would make leases expire. **No way ended a lease at any
load:** every run had 1.000 grants a task. Heartbeats travel upstream, which is empty, and a worker
that gives up on a connection redials and keeps its lease.

What inline delivery repeats is the transfer. An acknowledgement waits behind the payload, the worker
takes the leader for dead and redials, and the payload starts again. That happens to slow downloaders
in a fleet of any size, and to ordinary workers from about 1,000. From 2,000 it feeds on itself. A
count of grants shows none of this.

Both inline ways would have filled a 1 GB heap somewhere between 500 and 1,000 workers. The model
only counts those bytes. Credits repeated nothing up to 8,000 workers, nor storage up to 3,000, which
is as far as each was run.

## Decision

Storage stays. It has no advantage in the protocol itself: given one link, it was no faster than
credits. It wins because a store can have more links and a leader cannot, and because the leader
holds no bulk bytes, so that a failover interrupts no transfer. Credits would be the choice for a
platform whose workers cannot reach storage quickly.
