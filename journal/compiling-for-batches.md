# When a cold worker compiles

## The problem

On TPC-H, new workers used 631 CPU-seconds where warm ones used 177. The guess was that the start-up cache lacked the operators' profiles. That was wrong.

The figures are CPU-seconds of four workers on four cores of a busy machine, on TPC-H at scale 3, with new workers for each query. Each is one run, the
variants of a table took turns, and every answer was checked. The same options varied by about 4%.

| Q1, Q3, Q9 and Q13 | In all | C1 | C2 | The rest |
|---|---|---|---|---|
| As it was | 40.6 | 4.7 | 10.6 | 25.3 |
| With no C2 | 31.4 | 4.2 | | 27.2 |
| Warm, in their third pass | 11.0 | 0.3 | 1.3 | 9.4 |

So C2's code came too late to be used. An operator is a loop over one batch. HotSpot compiles a method as a whole only after 600 calls, which the worker's
scaling made 2,400, or millions of rows. Before that it compiles an entry into the middle of the loop, which the next call does not use. The log had most loops twice.

## Options

| Q1, Q3 and Q13 | In all | C2 | |
|---|---|---|---|
| As it was | 26.1 | 7.1 | |
| C1 after 4 calls that loop enough | 24.1 | 7.1 | Kept |
| And C2 after 16, with later entries into loops | 21.3, 21.9 | 5.6 | Kept |
| That, and `C1InlineStackLimit=40` | 21.9 | 5.6 | |
| Instead, less inlining, unrolling and peeling in C2 | 21.2 | 4.5 | Too little for a change to all code. The rows below have it too |
| And a young generation of 96 MB | 20.4 | 4.4 | Not kept, since large tasks would copy their tables out of it |
| Or ten times the calls for methods that don't loop | 21.7 | 4.2 | |
| That, and no replay of the cache's profiles | 20.3 | 3.1 | |
| Training on decimals, dates, `LIKE` and more joins, with replay | 23.7 | 5.8 | Worse |
| The same training with no replay | 20.2 | 3.7 | Kept |
| The same training with no C2 | 18.0 | | A bound. Long scans need C2 |

**Replay compiles what the training used, and not what the query uses,** so better training made it dearer. It had [once gained](worker-start-up.md), probably by
making up for the thresholds. The wider training stays for the classes that it adds, though it showed no gain by itself. Transparent huge pages tripled the
kernel's time. `TypeProfileLevel=0` took 27.6, probably because the JVM then drops the cache.

## Queries that it was not tuned on

This is one build, with the old and the new thresholds and replay.

| | Old | New |
|---|---|---|
| Q5, Q10, Q12 and Q18 on new workers: CPU-seconds | 42.9 | 33.5 |
| Their seconds beyond the second warm pass | 11.1 | 8.1 |
| CPU-seconds of three passes on the same workers | 24.4, 11.2, 9.5 | 19.0, 10.2, 9.5 |
| A storm of 40 on four cores: seconds until 99% run, in two runs | 4.3, 4.6 | 4.0, 4.0 |

That is 27% off the cost of a cold start, and **the goal of 63% is missed.** Even with no C2, a worker's query takes about three times a warm one's CPU. It starts a JVM,
touches 250 MB of new pages, and compiles a thousand methods with C1, whose code is slow. Only cached machine code would remove that, and JDK 25 has none.

## TLS

The JVM uses the processor's AES and carry-less multiplication only from code that C2 made. Their callers run once for each record of 16 KB.
These are CPU-seconds of a scan of 116 MB on four new workers, under `up --tls`.

| | |
|---|---|
| With the thresholds above | 8.6, 8.4 |
| Thresholds times 0.005 for every method of GCM | 10.1, 10.4 |
| Times 0.002 for four callers alone | 6.2, 6.6 |
| **Times 0.0005 for those** | 5.9, 5.9 |

Two more runs of the third row took 9.0 and 8.1. Each came straight after a job whose workers could not start, for a mistyped option. A JDK that renames those methods silently loses the gain.
