# Comparing the engine with its peers

## Problem

The goal was twice the speed of warm Spark, taken to be 7-9 s for the 3 GB join. A comparison is
worth little if the peer is set up badly or reads other bytes. So `bench join --data` reads the files
that the peers read, and checks the answer from those files. The results are in
[figures-of-the-first-release.md](figures-of-the-first-release.md#the-main-job-at-full-speed).

## Spark's settings

The obvious layout copies ours: 16 executors of one core and 2 GB. One executor of 16 cores and 32 GB,
with the parallel collector, was faster. It compiles and broadcasts once, which is the likely reason.
Seconds on CSV:

| | Warm | From launch |
|---|---|---|
| 16 executors, one launch | 10.3, 12.1 | 39.0 |
| One executor, three launches | 6.8-8.9 | 19.7-27.0 |

We compare with the faster one, although no function platform could run it. With executors killed at
20 s, only the 16-executor layout was tried.

## Input that lasts three lifetimes

Sixteen workers read over 3 GB a second, so a minute of input is over 200 GB, and the disk had 78.
Fewer workers would have changed the comparison. Instead `--passes` lists every file 80 times, and
Spark got 80 links to each. Both read from memory, and the number of groups does not grow, so this
measures surviving cutoffs and not a large result. The 30 GB run has distinct rows.

## Wrong guesses

We expected Parquet, SQL planning or ten times the size to be the worst gap. None was: warm Parquet
is faster than CSV, SQL is as fast as Java in a running client, and ten times the input takes under
seven times as long. So the operators and readers were left as they were, and were not profiled.

The gap is starting cold, which adds 1.8-2.5 s to the job at a tenth of the size and at full size
alike. At a tenth, that leaves us 1.8 times as fast as Dask from launch, short of two. It is not fixed.

We also suspected that the worker's `-XX:CompileThresholdScaling=4`, chosen for start-up, would slow
a real job by compiling late. It did not. Three alternating runs on 3 GB and 16 cores, while Spark
kept the machine's other 16 busy:

| Seconds | From no workers | The next run, warm |
|---|---|---|
| With the option | 4.30, 4.30, 4.04 | 1.67, 1.69, 1.77 |
| Without | 4.53, 4.50, 4.52 | 1.72, 1.79, 1.79 |

The option stays.

## Trino

`verify/benchmarks/peers/compare` alternates Mayfly with Trino, pipelined and with task retries, on
files that DuckDB writes. Two of its four queries were fixed before either engine ran them, so that
tuning could not flatter the result, and they tell another story. On a shared machine, over two rounds,
Mayfly was 2.5 to 3.2 times as fast on the two joins that it was tuned to, and 0.7 to 1.9 times on the
others. Those take Trino only 0.6 to 2.4 s, so our fixed costs are the likely cause. They were not
profiled.

Keeping all three engines warm at once was a mistake on a shared machine. Two heaps of 32 GB ran it out
of memory, and so did two of 16 GB once other work began.

## Trino, like for like

That comparison left our planning out, and counted Trino's. Now both are timed from a client that is
already running, from the query's text to its stored result. Before `categories` and `regulars` were
profiled, two new queries were committed: `hourly` and `pages`. They ran once on 20,000 rows to check the
script, and were never profiled.

The guess that fixed costs were to blame was mostly wrong:

| Query | Cause | Change |
|---|---|---|
| `categories` | `LIKE` took 40% of the workers' time, a byte at a time | A pattern's longest run of text is sought in a whole vector's bytes, eight places at once. It now takes 11% of a smaller total |
| `regulars` | A table before the exchange that removed almost no rows | [Rows go around it](when-aggregating-early-does-not-pay.md) |

These are medians of three alternating rounds after two to warm up, at `97192c4`, on 16 cores of an idle
machine. The faster of Trino's two modes is shown. Every engine's answer to every query was checked in the
last round. The readers and the exchange had changed too, so the gain is not from these two changes alone.

| Seconds on CSV, on Parquet | Mayfly | From the command's launch | Trino | Trino over Mayfly |
|---|---|---|---|---|
| `nightly` | 0.93, 0.75 | 1.60, 1.38 | 4.07, 2.66 | 4.4, 3.5 |
| `variant` | 1.45, 1.38 | 1.95, 1.79 | 5.73, 4.84 | 4.0, 3.5 |
| `categories` | 0.68, 0.54 | 1.20, 1.03 | 1.61, 0.65 | 2.4, 1.2 (a miss) |
| `regulars` | 1.09, 0.85 | 1.60, 1.55 | 3.20, 2.31 | 2.9, 2.7 |
| `hourly`, not tuned to | 0.76, 0.49 | 1.22, 0.96 | 1.97, 0.67 | 2.6, 1.4 (a miss) |
| `pages`, not tuned to | 0.95, 0.92 | 1.53, 1.63 | 1.99, 1.21 | 2.1, 1.3 (a miss) |

Trino took longer here than in the run above (4.07 s against 3.03 on `nightly`), for a reason that was not
found. Against those earlier times, the ratios on CSV would be 3.3, 3.6, 1.8 and 2.2.

The three misses are where Trino needs only 0.65 to 1.2 s. Half of 0.65 s is 5 CPU-seconds on 16 cores. For
`categories` on Parquet, a profile put Snappy alone at about 2 of those, and the store at more than 1, since
it sends over HTTP what Trino reads from local files. About 0.1 s more goes before the scan and after the last
task, mostly in planning and in durable steps. So that target needs more than a faster operator.

One lead was left alone, so that `hourly` stayed untuned. A profile of `variant` showed that a key of
dictionary text and a number copies, hashes and compares the text for every row: about a quarter of its time.
That and the three misses were [taken up later](sub-second-queries.md).
