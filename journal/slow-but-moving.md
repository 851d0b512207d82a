# Transfers that are slow but moving

## Problem

With 32 workers and 0.9 MB/s of the store for each, the nightly job wrote 7.1 GB where 2.8 were needed, and 19
attempts failed. The store never failed. The client had three ways to mistake slow for lost.

| Cause | |
|---|---|
| A write was late by the fastest transfer seen so far | That was a read of input at 78 MB/s, so every slow write got copies |
| Buffers took a whole 16 MiB part at once | The worker, the relay and the benchmark's front each have several MB on loopback. The reply then had 9 s |
| A read was asked for again after 100 ms of silence | Many connections that take turns at a slow store pause for longer |

## Options

Only the last was built.

| Option | |
|---|---|
| Go by the latest write's speed | A worker that saves alone sees 29 MB/s, and 0.9 when all write at the scan's end. All would send copies at the worst moment |
| Ask whether the endpoint is alive, and wait if so | Behind a load balancer another node answers. A lost connection to a live node would wait for ever |
| Ask the kernel for the unacknowledged bytes | Java has no call for it, and it does not see the receiver's buffers |
| Keep buffers small, and judge what stays hidden by a fixed slowest speed | Chosen. It has no state, and it replaced the estimate |

Only workers set their send buffer. Linux caps a buffer that is set at 416 KB by default, which would slow
`mayfly put` over a long path.

## The price

A write of 1 MB whose reply is lost now waits 10 s for its copy, and one of 4 MB or more waits 42 s. A node that
dies while a larger body is still being sent is left after 5 s, as before.
