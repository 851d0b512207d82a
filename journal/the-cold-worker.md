# What a cold worker spends before it is at its pace

## The problem

Three targets on one machine came down to one number. The storm starts 1,000 workers, the paced nightly
job 500, and the midnight burst on 200 slots about 650 in ten seconds. With 32 cores, each 10 ms of a
worker's CPU time is 0.3 s of a storm. Earlier work had stopped at the dial. This time the CPU time of
each thread was read from `/proc`, at the first step and again after 7 s of the paced scan.

The machine was shared, and the same code varied by a fifth from run to run. So the count of classes
that came from outside the start-up cache served as the steady measure, and
`-Xlog:class+load+cause` named the code behind each.

| A worker of the paced job | CPU ms after 7 s | Classes from outside the cache |
|---|---|---|
| Before | 1,050 to 1,200 | 187 |
| Plans read without method handles, and checked by CRC | 715 to 855 | 85 |
| With a dataflow's function in the training | not measured apart | 38 |

## What was found

- **Reading a plan generated 120 classes.** The JDK deserializes a record through a chain of method
  handles, one link for each component, and the cache does not hold those. It took as long as the JVM's
  whole start, and then the compilers worked on the class generator too.
- **`Duration.dividedBy` initializes `BigDecimal`,** which on JDK 25 computes large powers of five:
  30 ms with the compiling that it sets off. It came back within the hour in other code, so an
  architecture test now forbids it.
- **Code that was planned at run time had no CRC,** so each worker ran SHA-256 over it in cold code.
- **Exiting read all of `/proc`,** to find children that a worker almost never has. That grows with the
  number of workers on the host, and took 0.15 s on a busy one.

## Reading records

| Option | Classes generated for the records | |
|---|---|---|
| The JDK's own way | 118 | |
| A stand-in for each record, and reflection | 86 | Reflection is method handles too |
| The same with `jdk.reflect.useNativeAccessorOnly` | 0 | It would slow every reflective call in users' functions, such as a JSON library's |
| Interpreting method handles (`COMPILE_THRESHOLD`) | 95 | The interpreter's entries are generated instead |
| **A stand-in, and one small generated class for each record** | 19 | Only the engine's records, so users' objects are read as before |

## What did not help

Each is the CPU time to the first step, against 314 ms in the same run (medians of seven).

| Tried | ms |
|---|---|
| No class linking in the cache, so that only the classes in use are loaded | 501 |
| Transparent huge pages | 387 |
| No bytecode verification | 327 |
| Compile thresholds of 16 times the default, not 4 | 310 |

Leaving out the eight libraries that a CSV job does not use changed nothing either. A plain socket in
place of `HttpURLConnection` saved about 25 ms in a program that only fetches, mostly by not searching
the class path for services. A worker would probably keep only a third of that, since `ObjectInputStream` makes
the same search. The one way around it is a `LoggerFinder` of our own, which would take over the logging
of every program that has the worker on its class path.

## Starting in turn

A host used to start every process at once, so all of them came up at the end. It now starts one a core,
as only the storm's benchmark had done. The last is no later, and the mean is earlier.

## Where the paced job's time goes

One run on 500 slots, on a 32-core machine that ran nothing else, took 194.9 s against an ideal of 180.

| | Seconds |
|---|---|
| The client plans and submits | 1.4 |
| A slot's first task is granted, mean | 6.2 |
| Tasks take longer than their pace, half of it in each worker's first | 1.0 |
| The rest: 22 faults, and splits | 1.0 |
| Slots idle while the scan's last pieces end, mean | 1.8 |
| Two planning tasks, the merge and the last stage | 2.8 |
| Checking the output and publishing | 0.7 |

The goal of 1.06 leaves 10.8 s. The first worker is granted a task after 1.0 s, so 5 s of the 14.9 are the
wait for cores: 500 workers at 0.58 CPU-seconds each, two fifths of it compiling code that a real scan
needs at once and a paced one never does. Without that wait the run would be at 1.054. Lowering the
compilers' priority would hide much of it, and was not done: on a function's one core they would starve
behind the task.

## The storm is no nearer its bare floor

Two storms of 1,000 ran with default settings, each on a fresh 32-core machine that ran nothing else.

| Seconds until 99% of tasks run | Bare floor | Floor with a dealer | Storm | Against the bare floor |
|---|---|---|---|---|
| Seed 1 | 9.19 | 10.96 | 11.88 | 1.29 |
| Seed 2 | 7.60 | 9.39 | 12.03 | 1.58 |

The dial, the JAR, the checksum and the copy of the payload cost 1.8 s in both, or 57 ms a worker, and no
part of that is over 15 ms. The storm's task has no plan to read, so the largest saving above does not
reach it. The rest, 0.9 and 2.6 s, comes with the real scheduler, for which the storm is its first job.
Why that differed so much between the runs is not known.

## Training on a busy machine

On two busy cores `mayfly up` once failed with "Remote host terminated the handshake". The training's
first TLS handshake, in cold code, had outlasted the 3 s for which a worker waits for a scheduler, and
the scripted scheduler did not expect another dial. A late heartbeat answer would have done the same.
Longer limits for the training alone would put a switch into the lease logic, and a script that follows
a redial would be a second scheduler. So a round that is cut off starts again, at most five times. With
the process stopped for 3.2 s in every 4, the training failed 4 of 4 times before, and 0 of 4 after.
