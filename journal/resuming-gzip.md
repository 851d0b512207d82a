# Resuming inside a compressed file

## Problem

Each resume decompressed from byte 0. At a lifetime of 20 s, a gzip file of 1 GB read 5.1 GB, and one of
1.7 GB failed after 16 hand-offs. The leader also cut tasks inside such files, which made an empty task
and one more resume.

## Options for gzip

A resume needs the last 32 KiB of text, a position in bits, and the current block's codes.

| Option | |
|---|---|
| The JDK's `Inflater` | It can take a window, but does not say where a block ends, and can't start at a bit |
| The system's zlib, as its `zran` example does | A native library that the worker's package does not carry. It stops only at block ends, and a block may be the whole file. Not built |
| An inflater in Java that stops between any two symbols | Chosen, at about 450 lines |

The fear was speed, and it was wrong. In CPU time on a shared machine, as the median of three alternating
runs, it gave 612 MB/s of CSV against 470 for the JDK's zlib, and 787 MB/s of JSON against 542.

The parser lags the inflater, so the state at a checkpoint is too new. Saving the unparsed text too could
add 16 MiB. So the inflater leaves a mark for each MiB, and a checkpoint takes the last one before its
cursor. A mark holds the CRC so far, so a member is still checked across resumes.

One JSON file of 2.08 GB, under `--profile aws` on a shared machine, took 80 s and 84 s with no cap.

| Lifetime of 10 s | Attempts | Seconds | Bytes sent ÷ the file's |
|---|---|---|---|
| Reading ahead by a 32nd of the past, no fault fired | 12 | 85 | 1.09 |
| The same, one worker lost | 13 | 94 | 1.14 |
| By a 64th, as now, no fault fired | 11 | 79 | 1.07 |

What is read twice is mostly what sockets' buffers held at each hand-off, about 10 MB. The bundled store
first reported 5.6 times the file, because it counted the ranges asked for and not the bytes sent.

A file of 2.59 GB was measured later, with one worker killed in each run, while the machine's load fell.
With no cap it took 56.6 and 53.1 s on the busy machine, and 47.8 and 48.5 s on the quieter one.

| Lifetime | Attempts | Seconds | Bytes sent ÷ the file's |
|---|---|---|---|
| 10 s, busy | 8 | 56.4, 55.0, 54.9 | 1.05, 1.06, 1.05 |
| 7 s, busy | 12 | 57.2 | 1.09 |
| 7 s, quieter | 12, 11 | 55.6, 53.1 | 1.08, 1.08 |
| 7 s, quieter, no worker lost | 10 | 48.5 | 1.05 |

So nine hand-offs cost no time that could be measured, and the one loss cost 5 to 7 s. That is 10 to 16%
of so short a job.

## Where a hand-off's time goes

A file of 3.0 GB that the link limits was timed attempt by attempt, on a shared machine at load averages
of 50 to 130. The next attempt is granted 10 to 20 ms after the last one ends. Each attempt then loses
0.2 to 0.3 s, probably to requests in turn: the saved state, the file's head, its rows, and the last save.
The head and the rows are now asked for together, a gain too small to show on that machine. A kill loses
the work since the last checkpoint, which is up to 0.4 of a short life.

| Lifetime and link | Lives | Fault | Time against no cap | Bytes against the file's |
|---|---|---|---|---|
| 20 s, 200 Mbit/s | 8 | None | 1.02 | 1.01 |
| The same | 8 | A kill | 1.05 | 1.03 |
| The same | 8 | A silent cut of 15 s | 1.06 | 1.14 |
| 6 s, 625 Mbit/s | 10 to 12 | A kill, in three runs | 1.12, 1.20, 1.21 | 1.08, 1.06, 1.08 |

At 6 s, one run before the change took 1.10 with a kill just after a checkpoint. In the two slowest runs
the workers were short of CPU. The silent cut misses the aim for bytes: the backup reads again what the
holder had not saved, and the holder reads on beside it. Shorter checkpoint intervals would trim the
kill's cost, but would only serve lives far shorter than Lambda's, so they were left alone.

## Ten lifetimes

One gzip member of 4.0 GB of JSON ran under `--profile aws` with three slots. At 160 Mbit/s it takes ten lives of 20 s,
and with no cap it took 201.1 s. Four clusters shared four cores of a shared machine, at load averages of 90 to 240. Each
run had one fault, of 30 s if it lasts, and every answer was exact. A worker uses 14 to 17 s of its 20, so a run has 13
to 15 attempts.

| Fault | When | Time against no cap | Bytes against the file's |
|---|---|---|---|
| None | | 1.02 | 1.02 |
| A kill | At random | 1.04, 1.05 | 1.04, 1.03 |
| A freeze | At random | 1.03 | 1.02 |
| A silent cut | At random | 1.04, 1.04, 1.05 | 1.03, 1.02, 1.04 |
| A kill | Just before a life's first checkpoint | 1.10, and 1.10 beside a test run | 1.05, 1.05 |
| A freeze | The same | 1.09 | 1.06 |
| A silent cut | The same | 1.08, and 1.11 beside a test run | 1.09, 1.08 |
| A silent cut | 1 to 3 s into a life | 1.07, and 1.08 twice beside a test run | 1.09, 1.09, 1.09 |

The random cuts probably all fell late in a life, which flattered them, so the later ones were aimed. A holder that is cut
off reads on until its hand-off, and so wastes at most one life in ten. It could stop stepping once a backup must have
overtaken it. That was not built: the worker is billed either way, and it would lose work whenever it is the schedulers
that are silent.

With lives of 5 s at 625 Mbit/s and one kill, the same file misses the aim for time. Three runs took 1.14, 1.25 and 1.27
times the 55.3 s with no cap, and read 1.07 to 1.08 times its bytes. A worker uses under 4 s of such a life, so there are
about 20 hand-offs, and the workers were short of CPU. A hand-off's 0.2 to 0.3 s is a write, a commit and two reads in
turn. The successor can't start those reads early, since the holder has not yet chosen where to stop. At Lambda's
lifetime that is one part in 2,000.

## zstd

A frame's start is a mark that needs no state. Inside a frame a resume would need a window of megabytes,
four entropy tables and three recent offsets, and the library gives none of them out. That would take a
decoder of our own, and was not built. A file of one frame is still read again from its start.

Such a file finishes only if decoding the frame takes less than a life. Otherwise the job used to stand
still for one and a half lifetimes, and fail without naming the file. The reader now times its decoding,
leaves stalls out, and scales that to the length in the frame's header. A frame from a pipe has no
length, so only the part already read counts: taking it to run to the file's end would refuse files that
work. The estimate fails the attempt and not the job, because the worker may be a slow one. With lives of
8 s, a frame of 796 MB was refused after three tries and 10 s. The same rows in 40 frames finished across
three lives of 6 s, and 1.03 times their bytes were read.

## Splits

| Option | |
|---|---|
| The worker reports where its file ends | Says nothing of waiting or lost tasks, or of later files |
| The plan lists the spans to leave whole | Chosen. The leader moves each cut to an edge, and asks for no yield if none is left |

The list is advice, and a scan is still exact at any cut. It is bounded, at 33 spans a task on 3,000
workers. It first kept the largest files, and a cut in one of the others could still make an empty task.
Now neighbours are joined until the list fits. The spans shrink towards the task's end, where most splits
are made, so that the last files are still listed one by one. Parquet needs no list, because it
[can be cut at any row](split-boundaries.md#parquet).
