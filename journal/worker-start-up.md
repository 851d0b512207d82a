# Starting a worker cheaply without giving up C2

A storm starts 1,000 JVMs on one machine, so the aim was under 0.3 CPU-seconds and 60 MiB when a
worker is ready for its first grant. The leanest known flags cap the JIT at C1, but tasks run for
half a minute in tight loops, so that was ruled out.

Each row is two or three launches on a shared 32-core machine, read from `/proc` when the Hello
arrived and again after a first task that fetched a JAR and a 4 MiB payload. The load average was
about 10 for the upper rows and about 4 for the lower, which alone moved CPU time by a quarter.

| Options | CPU ms at Hello | RSS MiB | Private MiB | CPU ms after the task |
|---|---|---|---|---|
| AOT cache | 340–350 | 60 | 35 | 530–560 |
| + `ArchiveRelocationMode=0` | 300–340 | 60 | 25 | 580–590 |
| + that, and C1 only | 220 | 55 | 23 | 380–390 |
| *Quieter machine:* `ArchiveRelocationMode=0` | 240–300 | 59 | 25 | 370–460 |
| **+ `CompileThresholdScaling=4`** | 190–200 | 58–59 | 24 | 300–320 |
| + that, and `-AOTReplayTraining` | 150–170 | 57 | 22 | 260–300 |

The JVM relocates the cache by default, which makes 10 MiB of it private in every process. The
C1 row showed that the rest of the excess was compiler time, spent on code that runs once.

To see what later compilation costs the operators, the training job itself was timed from the cache:
1.18–1.32 s by default, 1.21–1.45 s with the thresholds scaled, and 1.60–1.68 s with the recorded
profiles off as well. So the thresholds are scaled and the profiles stay. That job is small; the
effect on a full-size task has not been measured.

A Runtime API client on `HttpURLConnection`, JSON written by hand and platform threads keep the
libraries to protobuf-lite. A worker has 16 threads, four of them its own: the timer, the task, and
a reader and a writer for the connection. The writer exists so that a full socket buffer cannot stop
the timer that would notice the black hole.

## Starting with TLS

The cache had been trained without TLS, so a deployed worker loaded all of TLS the slow way. Training
now adds two short invocations over TLS, with an RSA key as S3 has and an EC key as a cluster makes.
The keys come from `keytool` at training time, so none is in the repository.

These are the `EXIT` rows of `isolation.IsolationComparison`, from a process's launch to its first
commit, with TLS to both the scheduler and storage. Each is a median of 11. The variants in a column
ran at the same time, on 32 cores with a load average of 30 to 40. With a load of 7, the trained
worker took 368 ms with the slower truststore.

| | Truststore with a password, ms (two runs) | Without, ms | CPU ms, without |
|---|---|---|---|
| Cache trained without TLS (1a8a18c) | 730, 720 | 631 | 740 |
| **Cache trained with TLS** | 647, 680 | 561 | 650 |
| The same, not loading the JDK's authorities | | 471 | 600 |
| The same, C1 only | | 505 | 530 |
| No cache and no `worker.args`, much as the zip runs | 934, 993 | | |

The guess was that class loading was most of what TLS adds. It was about a fifth. Only 44 of 4,026
classes now come from outside the cache, and TLS still adds 400 ms of CPU. That is probably
cryptography in the interpreter, though it was not profiled. A PKCS12 password costs about as much as
training saves, because it is stretched 10,000 times on each load. A truststore holds no secret, so a
cluster now writes its own without one.

Four later runs of 11 starts, on four shared cores, had medians of 749, 718, 563 and 556 ms as the load average fell from
136 to 44. Their worst starts took 1,103, 1,063, 753 and 733 ms, against an aim of 800. TLS added 420 to 610 ms of CPU.

The JDK's authorities are added for storage and the platform only. Adding them everywhere would have
been simpler, but would have let any public authority vouch for a scheduler that an operator had
pinned.

The cache is valid only for the exact JDK that trained it, so the managed runtime, which AWS updates,
can't have one. That is why the manual recommends an image. For the zip, `_JAVA_OPTIONS` is the one
variable that the JVM reads after its command line, so it beats the runtime's choice of C1.
