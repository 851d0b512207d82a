# A cold leader, and mass deaths

## The problem

On [the fleet](where-the-time-goes/with-the-redesigns-whole.md), half of 10,000 workers had a task only after 6.7 s, and one task waited 17.6 s for the log. The leader had about three cores, since the fourth carried its packets.

`bench scheduler --parts crowd --workers 10000` repeats that with **simulated workers** over TLS, and a leader that has run no job and is confined to three cores. It was worse than the fleet.
Of three runs, one failed, and two made 3,032 and 6,818 needless attempts. Those are pessimistic, since the workers' one process also ran out of descriptors.

## The compiler

I had taken the compiler's 0.85 of a core for the cost. It is the smaller part. Code that waits for the optimising compiler counts its calls and branches, which is slower than the quick compiler's plain code. So giving the compiler less CPU gained little.

Each row ran three times on a machine of 32 cores, with two other rows beside it. All had the patient worker and the batched heartbeats below, and the old door. A run was cut off after about 35 s.

| The schedulers' JVM | Seconds until half had their task | Until all had | The leader's CPU-seconds |
|---|---|---|---|
| As it was | 16.0, 23.4, no end | 25.9, 30.3, no end | 56, 73 |
| Compiler threads at a low priority | 15.0, 16.1, no end | 18.0, 18.1, no end | 49, 49 |
| Less inlining | 12.4, 14.4, 18.2 | 16.2, 16.7, 23.1 | 39 to 53 |
| No optimising of Netty, Ratis and the server | 10.6, 12.9, 15.7 | 13.2, 16.4, 17.6 | 37 to 48 |
| The same, with a shorter count and one optimising thread | 9.6, 9.7, 12.4 | 11.6, 12.8, 15.3 | 33 to 43 |
| The quick compiler alone | 6.3, 6.3, 6.3 | 8.4, 12.2, 13.7 | 22 to 32 |

The last row can't be used as it is. The JDK's AES-GCM then makes 20 MB/s instead of 3,000, and the members' port, the API and the store's client all need it.
So **the optimising compiler is kept for ciphers, hashes and big numbers,** and gives up at once on everything else, after a short count. AES-GCM then makes 1,500 MB/s within its first 32 MB.
With 3,000 workers on four busy cores, once each, the threads other than the compilers used 6.5 CPU-seconds with it, 9.0 with the quick compiler alone, and 8.2 with the core's code optimised as well.

The price is paid when warm. With 10,000 workers and tasks of 20 s, the loop is 25 to 28% busy on quick code, against 15 to 18% on optimised code. So one thread would fill near 35,000 workers, and **the goal of 30,000 at under half is missed.**
That is extrapolated, since a process here may have only 20,000 descriptors. A rehearsal of the whole path at each start might give both, but would cost every scheduler about 30 CPU-seconds. It was not built.

## The leader's other work

| Change | Why | Its own gain |
|---|---|---|
| A heartbeat does not wake the loop, and that of a busy worker causes no dispatch | By a profile, heartbeats took 57% of the loop, and dispatching 39% | On quick code the loop went from 70 and 76% busy to 36%, in two runs and one |
| The door waits for the loop as well | The loop fell seconds behind the handshakes, and each grant passed through that queue twice | Not timed by itself |
| A worker keeps a silent connection for 3 s, and asks the others after 1 s | It used to hang up after 1.5 s, so a late leader got its whole fleet's handshakes again | Not timed by itself |
| A new worker gives the leader 1 s before it dials the others | In a crowd, nearly every worker shook hands with a follower too. The price is 0.75 s for one that starts just as its leader falls silent | Not timed by itself |

The tick already visited only the workers that were silent or in trouble. Questions and snapshots still run on the loop, [ahead of the fleet's frames](a-full-loop.md).

## All of it together

The final code ran three times on the machine of 32 cores, with 10,000 simulated workers and one other benchmark beside it.

| | Before | After |
|---|---|---|
| Seconds until half had their task | 16.0, 23.4, no end | 10.9, 8.7, 8.2 |
| Until all had | 25.9, 30.3, no end | 13.3, 11.1, 10.4 |
| The leader's CPU-seconds until then | 56, 73 | 35, 30, 28 |
| The loop's busy share afterwards | | 23 to 24% |
| Needless attempts | | None in two runs. The third was cut off before it reported |

"Before" is the first row of the table of JVMs, so this is the gain of the compiler's options and the door. The goal of 10 s is just missed.
Half of the workers still get their task late, at four fifths of the whole time. I had expected the door to cure that, and don't know why it did not.

## A silent leader

`--parts deaths` stops the leader's process, so that no connection is reset. All of 10,000 simulated workers were back after 6.4, 4.7 and 4.6 s, with 0, 6 and 0 second attempts. **The goal of 3 s is missed.**
A worker notices after 1 to 2 s, and may then need two handshakes. These runs are pessimistic: each worker now holds two sockets while it asks, and over 22,000 dials found no descriptor in their shared process.
The 12 real workers of `mayfly chaos failover` were back after 2.1 and 2.2 s.

## Mass deaths

The platform does not report the end of an `Event` invocation, and a crowd of closed connections keeps its leases for 10 s, in case only the network has failed.

| Option | |
|---|---|
| A shorter grace for crowds | A fault of one NAT gateway would then cost thousands of workers their unsaved work |
| **Back them all up after 1.5 s, and let them keep their leases** | Chosen. If they return, only the backups' time is wasted |

It holds back while hardly any worker is connected, since new ones could not dial in either. It also holds back while many are dialling, since the missing may be in that queue.
My first version counted only the dials of the missing. None of three runs of the crowd on the old JVM options ended with it, against two of three without, so it may have fed the collapse.

With about 5,000 of 10,000 simulated workers killed, as many attempts had begun after 3.1, 3.1 and 4.1 s, and no other worker had a second attempt. Those workers have no cold start.
On four busy cores, with about 725 of 1,500 killed, it went from 10.6 to 2.1 s, in one run each.

## What the compiler's limit costs

```sh
verify/small-statements/measure.py ./mayfly --seconds 12 query:200 query:200 query:200 query:200 query:200 query
```

820c2c6e ran alternately with and without these options, three times each, on a quiet machine of 32 cores.

| | With the limit | With the usual compilers | Goal |
|---|---|---|---|
| Queries a second from 200 clients, in the first 12 s | 29, 37, 32 | 34, 34, 34 | |
| In the fifth 12 s | 276, 285, 275 | 328, 338, 349 | 300 |
| Their p95, s | 0.83, 0.79, 0.82 | 0.72, 0.72, 0.65 | 1 |
| Processor time for each, ms | 64, 62, 62 | 59, 57, 55 | 30 |
| A lone query's median, ms | 86, 82, 88 | 74, 76, 71 | 200 |

So it costs a warm cluster a sixth of its small queries, and with them that goal. In another three runs it gave 218 to 255, against 332 to 341 for b7638bbc.
[The fleet of 10,000 real workers](where-the-time-goes/beside-the-last-release.md) started no sooner with it. **So the limit was taken out.** Its options are in [the alternatives](../verify/alternatives/ciphers-only-leader.args), and the figures of a cold start above are with them.
Earlier figures of about 120 a second came from loads of 3 s, in which the processes were mostly compiling.
