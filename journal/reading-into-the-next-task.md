# Reading into the next task

## Problem

A scan filled its link, but only from its first byte to its last. Then the worker wrote the task's output, waited
for the commit and the next grant, and waited again for a first byte. Under `--profile aws` that took 90 to 140 ms,
whatever the task's size. A task that starts inside a text file paid most, since it read the header and then the rows.

It had been left because the default plan gives a slot one long task. But a job with a task for each file, a
`TaskJob`, an exchange with more readers than slots and the pieces of a split all run tasks in a row. With files of
3.9 MB the link was idle for two thirds of the time.

The log is the smallest part of the wait. A grant shares the log write of the last result, and the timeline shows
no gap between them. The write takes 40 ms at the median, and a read's first byte 27 ms.

## Options

Only the last was built.

| Option | |
|---|---|
| Grant a second lease early | It alone would also hide the write and the commit. But every rule about expiry, backups, shares and yields assumes one lease for a worker, and a task would wait behind a straggler |
| Restore the hinted task early | It runs job code with no lease, beside another task or in its way. A restore may load gigabytes, and interrupting it spoils the process |
| Fetch the hinted task's first ranges into a cache of bytes | Safe whatever the guess. But Parquet's ranges follow from its footer, and a long request would have to pass from the cache to its reader while open |
| The running task says how to open a source, and the worker opens the next one with that | Chosen. No code is loaded, nothing is copied, and the usual window bounds the memory |

The hint names a task of the same stage and carries only its payload and range. So it can't bring another job's
code into a process, by construction. The early source has a context that cannot write. It is taken over only if
the grant has the same job, stage, code, inputs, payload and range, and no checkpoint. Anything else closes it.

The worker asks for the hint, when its last 4 MiB are under way. A hint in the grant would save two small messages,
but it would be stale at the end of a long task, and would miss the pieces that splits make meanwhile.

The leader has to remember its hints, or all workers would read for the task at the head of the queue. It sets the task
aside for 2 s, but it still counts as waiting, and a worker that would idle takes it. So a hint needs no clean-up
when its worker dies or moves to another job.

## Results

One worker ran Java dataflows through `mayfly submit` on `up --profile aws`, with the whole cluster on four cores
of a shared machine. The figures are the seconds from the stage's first grant to its last commit, as the median
and the range of three runs. The two versions took turns.

| Tasks in a row | The link's time | Before | After |
|---|---|---|---|
| 20 pieces of CSV files, of 33 MB | 8.5 | 11.4 (11.3 to 11.6) | 8.7 (8.6 to 8.7) |
| 7 Parquet files of 90 MB | 8.1 | 9.5 (9.2 to 9.7) | 8.7 (8.7 to 8.8) |
| Two columns of those | 1.6 | 2.7 (2.5 to 3.1) | 2.2 (1.9 to 2.5) |
| 100 CSV files of 3.9 MB | 5.0 | 15.7 (14.9 to 17.6) | 9.7 (9.7 to 10.1) |
| The same, with the job's own code | 5.0 | 15.2 (15.0 to 17.3) | 9.0 (9.0 to 10.0) |
| 100 CSV files of 305 KB | 0.4 | 10.7 (10.2 to 11.6) | 7.0 (6.7 to 7.2) |
| 100 Parquet files of 412 KB | 0.5 | 12.0 (10.8 to 12.6) | 8.2 (8.1 to 8.2) |
| 32 readers of an exchange | | 6.1 (5.8 to 6.8) | 3.7 (3.6 to 4.0) |

The number of requests did not change, and all 557 hints of each run were right. On three workers, in one run, 287 of 290
hints were right. Two jobs of 100 files at once then took 8.1 s against 11.4, and read 1.5% more than their input.

## What is left

A task still takes about 60 ms however small it is: its steps, its write and its commit come in turn, and only a
second lease could overlap them. So tasks of under about 10 MB can't fill a link. The default plan packs small
files into long tasks, which do.

The first task of a stage has no hint, since its input is not known until the stage before has ended. A task
that resumes has none either. Its position is not known until its holder has saved, and by then it is granted
within 20 ms. That costs [0.2 to 0.3 s](resuming-gzip.md#where-a-hand-offs-time-goes) for each life.
