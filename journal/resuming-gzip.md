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

## zstd

A frame's start is a mark that needs no state. Inside a frame a resume would need a window of megabytes,
four entropy tables and three recent offsets, and the library gives none of them out. That would take a
decoder of our own, and was not built. A file of one frame is still read again from its start.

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
