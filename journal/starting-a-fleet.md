# Starting a fleet, and keeping it full

## The leader's first 3,000 calls

In the 40 TB run half of the slots had a task 5 s after the submit and the last after 10 s, while the leader
used 3.5 of its 4 cores. `bench scheduler --parts launch` repeats that on one machine: a new leader on four
cores, three functions, simulated workers, and Lambda's cold starts with 0.3 s for a JVM. Those alone put the
floor for 99% of the slots at 1.3 s.

Of 17 CPU-seconds, the AWS SDK's threads took 5.6 and the compilers 6.5. The core's own loop took 1.1, so my
first suspect, the work done for each dial, was not it.

| Option | |
|---|---|
| Warm the SDK with dry runs | It takes thousands of calls to the real service at each start, and the second job still took 8 CPU-seconds |
| A start-up cache for the scheduler | It holds classes and profiles, and no compiled code. Not tried |
| **Netty and our own signer,** which storage already uses | Chosen. A test compares its signature with the SDK's |

| On a shared machine | First job: 50% and 99%, s | CPU-s | Second job: 99%, s | CPU-s |
|---|---|---|---|---|
| The SDK, two runs | 2.6 to 2.7, 4.1 to 4.3 | 17 to 18 | 2.0 to 2.2 | 8 to 9 |
| Netty, one run | 1.9, 2.6 | 8.3 | 1.5 | 5.1 |

A new host's first start was slow too, in Jackson, Netty and the foreign linker. Hosts and the platform now
rehearse those. From an invocation to its process took 0.15 s, and now 0.05 s.

## Invoking before the submit

One `sql` command, on a busy machine, reached these points in milliseconds: `main` at 200, its options read at
380, the query compiled at 510, the tables listed at 770, the path reserved at 960 and the job submitted at 1,030.

| Invoke when | Lead, s | |
|---|---|---|
| The command starts | 0.8 | Nothing says how many. Three quarters of queries are small |
| The first page is listed | 0.3 | Filters on folders can drop nearly all of it |
| The reservation arrives | 0.2 | A refused or repeated submit would start a fleet, and no job would pay |
| **The reservation is accepted** | 0.1, and the upload | Chosen. The number is exact, and the job pays |

## The scan's first second, and publishing

With a core to spare, a new worker fills its link 0.3 s after its grant. With eight workers on six cores, each
lost a further 0.1 to 0.6 s in its first 40 MB, since a stream leads its reader by only 2 MB at first. Letting it lead
by half a second of its reading gave 6.7 and 6.4 s a slot, against 6.5 and 7.5. That is within the noise, and was not kept.

Publishing was about 16 requests in turn, or 0.7 s at S3's latency. Seven were the look at the output path, which a
reservation takes too. Most of those now go out together, and beside the check of the files. The two markers, their
listings and the manifest must stay in order.

## What it came to on one machine

`bench full-size --size 10GB --seed 1`, with 32 workers and 5% faults, one run each on a shared machine. Each cell has
0.2.0 first. The later build also has new checks of puts and of output paths, which add requests.

| Seconds | Over the ideal | To the submit | Then to the median first task | Publishing |
|---|---|---|---|---|
| `nightly` | 6.5, 6.9 | 1.1, 1.2 | 0.8, 0.6 | 0.6, 0.6 |
| `tiny` | 4.5, 4.5 | 1.1, 1.1 | 0.9, 0.6 | 0.4, 0.6 |
| `filtered` | 5.4, 5.3 | 1.0, 1.2 | 0.6, 0.6 | 0.6, 0.5 |
| `distinct` | 6.4, 6.3 | 1.0, 1.2 | 1.9, 1.6 | 0.3, 0.4 |

So a small fleet gained nothing in all, and the aim of 3.5 s is missed. The command, the start and publishing still take
about 2.3 s, and no part of that is large.

## One broken function

All functions shared one throttle, so a third of its probes were refused and it never opened. Retrying a refused
call on the next function, inside the invoker, would have cured a 409. But only the core knows that a function's
workers start and never dial in, so each function has its throttle and its health there. A broken one gets only
spare invocations, for which no task waits.

## Hosts that are cut off

Their slots stayed empty for 20 s, although the leader had ended the leases and invoked at once. The platform
still counted their runs against its limit. A shorter `--host-timeout` would fail healthy runs at every hiccup.
So a host that is quiet for 2 s only stops counting and gets nothing new, which costs nothing if it returns.
