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
dies while a larger body is still being sent is left after 5 s, as before. [Asking the store](#a-full-minio-still-got-copies) later
cut the price of a lost reply.

## A full MinIO still got copies

Two runs of 40 TB reported 8.6 and 11.3 GB of writes as sent again, of 170 to 200. The slowed benchmark on the bundled
store reported none, since its throttle lets the writer see how slowly the bytes go.

MinIO does not. Its sockets took 8.7 MB of a request that it was not reading. A body of 8 MiB or more was
[judged by its own speed](a-dead-store-node.md), which was therefore the link's, and it got a copy about 0.4 s after its last
byte. The ration did not help: it starts with four copies, and a worker makes five to eight writes. Nor could the copy win,
because it waits for the lock that the first one holds.

That lock is the evidence that was missing. A HEAD waits for it too, and answers 404 at once if the write never began.

| Option | |
|---|---|
| No copies of large bodies | A lost request or reply would cost 47 s |
| A smaller first ration | It can't tell the one lost write from the slow ones |
| `Expect: 100-continue` on the copy | MinIO answers it just as well. But the bundled store asks for the body at once, and so does MinIO for a part |
| Ask with a HEAD, and send bytes only after a "no" | Chosen. It also finds a write whose reply was lost, at any store |
| Take a listed part for a stored one | Not built. It may be listed before enough disks have it. The listing only ends the allowance for buffers |

I measured it on four MinIO processes that shared two cores, through the benchmark's front and links of 78 MB/s. Each
client wrote six objects of 2 to 15 MB and was then replaced, beside 12 to 24 readers. These are single runs of 20 s on a busy machine.

| Writers | Median write | Counted as sent again | Really sent again | Now | Useful MB/s, before and now |
|---|---|---|---|---|---|
| 12 | 0.4 s | 0.5% | 0.0% | Not run | 448 |
| 36 | 1.1 s | 14% | 6.2% | 0.0% | 495, 507 |
| 72 | 2.3 s | 26% | 19% | 0.2% | 500, 486 |
| 200 | 5.9 s | 45% | 36% | 0.2% | 369, 363 |

**The count was too high.** The front added a copy's whole length when its head came, though many were cut off early.
It now counts the bytes that pass.

**The store got no faster.** The copies lay unread in its buffers, and on loopback that costs it nothing. So the gain is in
the network only, which I have not measured. The price is about one HEAD for each slow write.

A proxy before the same store swallowed one reply, or one request.

| Seconds | 1 MiB | 5 MiB | 12 MiB | A part of 16 MiB |
|---|---|---|---|---|
| A lost reply, before | 10.7 | 42 | 0.5 | 47 |
| A lost reply, now | 1.2 | 1.2 | 0.2 | 5.3 |
| A lost request, before and now | 10.7 | 42 | 0.3 | 47 |

The last row stays, since a "no" from a store that is not MinIO may only mean that the bytes are still on their way.

### Late reads

With 96 readers that each made 16 reads of 2 to 15 MB, the full store got 29 to 31% more requests. The median moves by a
tenth with each answer, so the ration was gone before it had caught up. It also never follows a few slow nodes. Hardly any
bytes came twice (0.3% at most), since the slower copy is cut off at the other's first byte.

One slow answer now raises the limit to twice its time. That fades with each later answer, and is forgotten after 5 s, so that a
short stage does not inherit it.

| Two runs each | Extra requests | MB/s |
|---|---|---|
| The median alone | 31%, 29% | 1,012, 1,062 |
| With the slowest answer | 14%, 12% | 1,064, 1,187 |
| No copies at all | 0 | 1,114, 1,129 |

What is left fits two copies of each client's first read, when it knows nothing yet. The speeds are close to the noise: an
earlier pair of runs, at a changing load, had put the copies' cost at a quarter. Readers with 192 reads of 400 KB made 4.0% more
requests before, and 2.4% now. On a healthy store with S3's latencies and one stall in 300, they read 2.3 and 2.5 GB in 15 s
before, and 2.5 and 2.6 now.
