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
