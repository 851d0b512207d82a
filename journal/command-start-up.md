# Starting a command quickly

## The problem

Scripts poll with `status` and `jobs`, so a JVM's start-up is most of what they wait for. The aim
was 0.3 s.

## What was done

- Only the subcommand that is named has its options read by reflection.
- HTTP goes through `HttpURLConnection`; nothing loads Netty or Calcite.
- The command has an AOT cache. It is trained by running the everyday commands against a small
  server with fixed answers, since a real cluster would take longer and need ports and secrets.

All figures are wall time for `./mayfly jobs` on a busy 32-core machine, so
they compare only roughly.

| | Seconds |
|---|---|
| No usable cache, load about 10 | 1.1-1.7 |
| Cache, load about 25 | 0.80-0.84 |
| The same with C1 only | 0.76-0.86, for a third less CPU |
| Cache, failing before any request because the cluster is down | 0.26-0.35 |

C1 alone gained no wall time. But the cache also replays its recorded compilations at start-up, and
turning that off as well took `jobs` from 1.3 to 0.65 CPU-seconds (three runs each, with two further
flags that were not kept). That matters on two cores, so the script does both, except for `put`,
`get`, `submit` and `sql`, which hash gigabytes or plan queries.

That missed the aim. A class-load log shows that picocli is not in the cache at all, and takes about
0.2 s of a 0.64 s run. The likely reason is its old class-file version. Much of the rest is method
handles that are spun at first use.

## The second pass

A class-load log of `jobs` ended at 0.44 s, in a run of 0.78 s. The rest was the JVM's exit, which
waits 300 ms for any thread in native code. The first virtual thread to wait on a socket starts a
poller that never leaves it.

Figures here are medians of 3 to 11 alternating runs on a shared machine, at a load of 3 to 11.

| Option | Measured | |
|---|---|---|
| Platform threads in the command; the client library keeps virtual ones | `jobs` 0.90 to 0.54 s | Kept. A call that is given up then lasts until its timeout, which one command can afford |
| Call `_exit` through the foreign linker | 0.15 s to link it, once and with no cache | No. It would also skip the shutdown hooks |
| A cache without Calcite, and another for `sql`. The JVM loads every cached class at start | `jobs` 0.60 to 0.50 s, with a cache of `jobs` alone | Kept. `prepare` took 12.4 s instead of 10.9 s, once each |
| picocli rewritten to a newer class-file version, so that it can be cached | `jobs` 0.60 to 0.53 s | No: it means shipping a patched library |
| picocli's switches that skip converters and closures | 0.86 and 0.87 s | No gain |
| C1 alone for `submit` | 0.80 to 0.74 s | No: within the spread, and it hashes large JARs |
| A cache for the scheduler | One member ready in 0.85 s instead of 1.55 s; 10 s to train | No: it takes 14 starts of one build to repay |
| Start hosts beside the platform, not after it | `up` 3.42 to 3.14 s, with the other changes | Kept, and it is less code |

Hosts had waited for the platform on the guess that they would otherwise back off and join later.
But their first pauses are short, and waiting put two JVM starts in a row. The guess that caching
picocli was worth 0.2 s was also wrong: it is worth a third of that.

The result, in seconds, on an idle 32-core machine: the median of five alternating runs, and the
worst. Each run starts a new cluster with `up --workers 4`, after `prepare`, so `doctor` meets a cold
worker. `sql` has `--detach`.

| Command | `1983858` | `62381cc` |
|---|---|---|
| `up` | 3.60 (3.88) | 3.22 (3.35) |
| `nodes` | 0.87 (0.91) | 0.47 (0.50) |
| `put` | 0.90 (0.95) | 0.49 (0.53) |
| `doctor` | 1.93 (2.04) | 1.61 (1.64) |
| `submit` | 1.45 (1.52) | 1.09 (1.19) |
| `sql` | 1.29 (1.38) | 0.97 (1.05) |
| `wait` | 0.85 (0.86) | 0.55 (0.64) |
| `status` | 0.83 (0.88) | 0.50 (0.55) |
| `logs` | 0.88 (0.95) | 0.47 (0.59) |
| `jobs` | 0.87 (0.98) | 0.46 (0.53) |
| `get` | 1.03 (1.06) | 0.60 (0.65) |
| `prune` | 0.54 (0.58) | 0.48 (0.55) |
| `down` | 0.95 (1.03) | 0.90 (0.92) |

The aim is still missed. About 0.13 s goes before `main`, and picocli and Jackson's method handles
take most of the rest. `up` probably still pays the 300 ms, for the threads that wait on its children.

## Two mistakes

The first training server answered every request with a job's JSON, listings included. The S3 client
took that for a damaged reply and retried for its full two minutes, twice, so a build took almost
five minutes. The server now answers listings as a store does, and training takes about 5 s.

The first cache was never used. It was trained without `--enable-native-access` and run with it, and
the JVM then drops the whole cache. The script's `-Xlog:disable`, which keeps such messages out of a
command's result, hid that. A cache's name is now a hash of the training JVM's options as well as of
the JDK and the JARs, and the script's options must still be kept equal to those by hand.

## The third pass: `sql`

A profile of `sql` showed no one cause. Its thread took 470 ms, on a busy machine: 120 in picocli, 160 in
Calcite, about 100 in Jackson and the rest in the planner and in serialization. Nearly all of it was first
use, which the cache does not hold: static initializers, proxies and method handles.

| Change | Why |
|---|---|
| Calcite, Jackson and the planner each practise on a made-up input, on their own threads, while picocli reads the options | They need nothing from each other. The command waits for them before it goes on, since two threads that initialize one library's classes can deadlock |
| The training server lists files and takes a submit | It had answered with an empty listing, so training had always stopped at "there are no input files". A test now checks that the query is accepted |
| C1 alone, with no replay of compilations | 2.9 to 1.6 CPU-seconds, and no slower |
| The tables of a query are listed side by side | Each takes up to four requests in turn |

`-Xmn128m` and mapping the cache without relocation gained nothing.

Medians of 11 alternating runs on four cores, at a load of 75, so only the ratios mean much:

| Seconds, and CPU-seconds | `c5ba709` | `4e458b2` |
|---|---|---|
| `sql --detach` | 1.97, 3.10 | 1.31, 1.87 |
| `status` | 1.13, 1.08 | 0.83, 1.06 |

### The crash that it uncovered

With those threads in the training run, the JVM crashed in 13 of 32 tries to write the cache. Each failed
recording had left out `java.lang.annotation.Annotation`, with a warning long before the run's end. The first
guess, the recording of compilations, was wrong. The warnings come from a full collection, and only when classes
may be unloaded: JDK 25 then drops every class that is not linked yet. So the hazard was older than the threads, and
depended on the heap's size. With 1 GB, 9 of 12 recordings lost classes that way, and none of 12 did with
`-XX:-ClassUnloading`, which every recording now has.
