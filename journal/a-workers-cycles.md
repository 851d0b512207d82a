# A worker's cycles

## The problem

On [the fleet](where-the-time-goes/with-the-redesigns-whole.md) the next night's scan ended 15 s after its limit, because the hosts were short of cores. A worker of 1 GB has only 0.58 of a core on Lambda too.
[An earlier study](the-cold-workers-account.md) had found nothing to cut, but it tried options and did not ask what each layer costs.

So `perf` sampled real workers in `bench full-size --workers 2 --size 3.8GB --file-size 1.9GB --faults 0%`, with TLS, and the JVM logged each compilation's time.
The machine was a busy Xeon, on which the same code varied by a quarter from hour to hour. **Only variants that ran at the same moment compare well.** This is one worker's scan of 1.9 GB of CSV, or 25 million rows, before any change.

| CPU-seconds | On what | The least that it could be |
|---|---|---|
| 2.6 | Receiving: 0.55 in the cipher, 0.45 in the kernel, 0.4 in copies, and 1.2 in the JDK's objects for each record and in the layers above | About 0.8: the kernel, and a cipher |
| 2.3 | Cutting rows and reading three numbers, at 190 cycles a row | About 0.7, at 50 cycles |
| 2.3 | Compiling. **Over half of it was for TLS and the sockets beneath it** | About 0.5, for the loops that run for each row |
| 0.9 | Grouping, nearly all in misses of the cache | |
| 0.5 | The start, half of it in the first handshake | |
| 1.5 | The interpreter, fresh pages, the collector, one more copy, and the billing table | |
| **10.1** | | |

The last column is an estimate, at 2.1 GHz.

## What each change gained

| Change | CPU-seconds of a worker | How it was measured |
|---|---|---|
| **BoringSSL** | Compiling 2.9 to 1.5, and the first dial 0.26 to 0.02. Receiving 2.8 to 2.5, and to 2.1 once a read took all that had come, where it had taken 8 KB | One run each, in turn |
| **Even batches of CSV** | 105 to 78 ns a row | A scan from memory, two runs each in turn. About 14 ns are its copy |
| **Whole numbers by the column** | 78 to 68 | The same |
| **Counting separators** | From a tenth of that scan's samples to under 4%. With AVX2 alone it is 8% | One profile each |
| **No optimizing of plumbing** | 8.2 to 7.5, with the optimizing compiler's 1.5 down to 0.6 | One pair, at the same moment |
| **Huge pages for large work** | 8.4 to 7.9, and 10.5 to 9.7 on Parquet | One pair each, at the same moment |

All but the last were also timed together, on other input and on another machine.

| A worker's CPU-seconds | Before | After | Runs |
|---|---|---|---|
| 0.74 GB of Parquet | 9.8 | 7.9 | One pair |
| 0.55 GB of wide `.jsonl.gz`, which inflates and parses for 12 s | 20.2 | 19.4 | One pair |
| Its start and one small query, with TLS | 0.47 to 0.61 | 0.31 to 0.38 | Six each |

`bench full-size --workers 16 --size 30.5GB --file-size 1.9GB` ran alternately on an EPYC of 32 virtual cores. Its host was so busy that they waited for it for 370 to 750 s in each run, so the times say little.
Every answer was exact. **The goal of 28 s is missed.**

| Seeds 1, 2 and 3 | Before | After |
|---|---|---|
| CPU-seconds of all workers | 355, 301, 277 | 243, 212, 208 |
| Half of the workers have a task, s | 2.1, 1.9, 1.1 | 1.4, 1.0, 0.7 |
| The scan's 90%, s from the submit | 34.3, 31.6, 29.0 | 32.9, 27.9, 27.5 |
| From the launch to the result, s | 41.0, 39.8, 35.4 | 39.2, 35.0, 34.3 |

In the last run 2.5 s came before the submit and 4.3 s after the scan, so no saving in the scan could have met the goal.

## TLS

| Option | |
|---|---|
| The JDK's, with more options for its compiler | [Tried before](the-cold-workers-account.md). Its cipher is quick once it is compiled, but compiling is the cost |
| Netty's engine over BoringSSL | It checks host names by itself, but a worker would have to start much of Netty. Not built |
| A native provider of ciphers under the JDK's TLS | It keeps the handshake and the records in Java. Not built |
| **BoringSSL's bindings alone, on buffers** | Chosen. The socket stays the JDK's, so timeouts, the proxy and the watchdog are unchanged |

The JDK still judges each chain of certificates. It has no public way to check a host's name, so the worker checks the three plain cases itself.
Whatever BoringSSL or that check refuses is dialled again with the JDK's TLS, which then decides and words the error. That also serves P-521 and Ed25519 keys, which [BoringSSL had once broken](a-crowd-at-the-door.md#what-boringssl-broke).
The JDK's own authorities are now read only if the truststore does not vouch for the store. No run has been against S3 itself.

Each byte is still copied five times after the kernel, in 0.5 s. Reading from a channel would spare two copies, but needs a SOCKS client and timeouts of our own, and was not built.

## CSV

The reader listed all punctuation, and then walked the list to copy each row's cuts and to ask whether the row might be a header. That walk took twice as long as the listing.
If every row of a batch is ordinary, the list already is the cuts. So that is checked for the batch as a whole, and any other batch takes the old way, with fewer tries after each miss.
Files with quotes therefore gain only on their numbers. On 67 respelled copies of one file, the old and the new reader gave the same rows and errors.

- Counting separators inside the loop that finds them stopped the compiler from vectorizing it, and made it six times slower. The count has a loop of its own.
- The first form dropped the high digits of a number of exactly sixteen. The benchmark has none, and a test of all lengths found it.
- The Vector API is still an incubator in JDK 25, and very slow until it is compiled, so it was not tried.

## The compiler

With BoringSSL, one compilation of `BufferedInputStream.read1` took 0.5 s, since it inlined every layer beneath it. A batch's loops were also compiled a second time into their callers.
Such methods run about 20,000 times in a scan, which was just the threshold. It is now eight times that, and a stream's `read` is never inlined.

## Huge pages

They had [lost twice before](compiling-for-batches.md), probably on machines whose host had yet to back the memory. This time the JVM's option won all four comparisons, by 4 to 9%, on a machine that had been busy for an hour.
They do nothing where the kernel has none. The option also took a small query's worker from 43 to 67 MB, so the worker asks by itself, once 40 MB of its heap are in use.

**On a fresh EPYC their gain is within the noise.** This is the command above, alternately, on a later build. The first run of all paid for fresh memory, and the host grew quieter until the last pair had it to itself.

| Seeds 1, 2 and 3 | Without | With |
|---|---|---|
| CPU-seconds of all workers | 277, 189, 163 | 199, 173, 167 |
| Collecting, s a slot | 1.45, 0.18, 0.14 | 0.06, 0.05, 0.06 |
| From the launch to the result, s | 37.3, 31.7, 30.4 | 33.7, 31.2, 30.8 |
| Seconds for which its cores waited for the host | 264, 63, 0 | 98, 82, 1 |

They stay for their gain on the Xeon. In the quiet pair the scan took 25.7 s against its limit of 24.4. The rest was 1.9 s before the submit, 0.6 s until a task, and 2.5 s after the scan.

## What gained nothing

Each is one pair, at the same moment.

| Tried | CPU-seconds, without and with |
|---|---|
| Replaying the start-up cache's profiles, on 0.8 GB | 3.7, 3.9 |
| The first compiler after 200 calls, and not 800 | 3.7, 3.75 |
| [Waking the reader only for whole slices](../verify/alternatives/cold-worker/README.md), on a machine so busy that it seldom slept | 10.2, 10.2 |

## The start

A worker's start took about 0.5 CPU-seconds, of which TLS had half. At 0.58 of a core that is 0.9 s, after the platform's own 0.1 to 1 s, and a host's 14 workers all start at once on 8 cores.
That explains about 2 s of the fleet's 2.7 s to a first task. The rest is probably the cold leader.

A sampler followed a refresh over 14,819 files, with a gateway. It slows what it samples, and this is one run.

| Milliseconds from `main` | What |
|---|---|
| 0 to 650 | The command's options, and its first TLS |
| 650 to 950 | The cluster, the catalog, and the view's parts, in turn |
| 950 to 1,400 | The stamp, and 67 pages of listing in about four rounds |
| 1,400 to 1,800 | **Deciding which of those keys are data** |
| 1,800 to 2,000 | Planning, the journal of puts, the stamp again and the reservation |

Seven patterns searched every key, character by character. Most now follow a test for a fixed string, and that row took 0.2 s in one later run.

**Workers still start at the reservation.** The first sure sign of a refresh's work is a page of a folder that the view lacks, which comes at most 0.5 s sooner. Only the plan says which size of worker is wanted, and a fleet of the wrong size is wasted.
There is also no job to bill yet. That was too much for half a second.
