# One day of a million files

The goal was that a scan of one day starts within 2 s, in a table of 3,650 days and a million files, with `--profile aws`.

## The measurement

A throwaway program appended 274 entries a day to a table of eight columns, with the library and the file names that a commit uses, and put the head in the
catalog. Bounds and sizes were random, and only the queried day's data files existed. The time is from sending `SELECT sum(n) FROM t WHERE day = DATE '2020-01-01'`
to the `startedAt` of the job's first stage. The whole cluster had four cores of a busy machine. Each range is of two to five runs, and the gateway's planner was warm.

| How it was loaded | Head | Manifests | Through a gateway | `mayfly sql` |
|---|---|---|---|---|
| A day in each commit | 2.7 MB | 8 MiB | 0.96 to 1.31 s | 2.33 to 2.34 s |
| Five days in each | 0.5 MB | 8 MiB | 0.68 to 0.81 s | 2.38 to 2.42 s |
| Five days in each | 0.5 MB | **2 MiB** | 0.52 to 0.56 s | 1.62 to 1.71 s |
| Four large commits, each with files of every day in turn | 6 KB | 8 MiB | 1.67 to 2.11 s | 4.08 to 4.47 s |
| The same | 6 KB | **2 MiB** | 1.60 to 1.90 s | 4.12 to 4.28 s |

## The choice

The guess was that the head, with its 3,650 snapshots, would cost the command most. A head of a fifth the size gained it nothing. The library merges manifests up to 8 MiB, so
a day's 274 entries came with 67,000 others, which a cold JVM had to decode. New tables therefore have manifests of 2 MiB. Its cost to commits was not measured apart, but
loading the table took 150 s either way.

A table whose manifests all span every day still misses the goal from the command, since all million entries are decoded. A commit that sorted its files by partition, or
an `optimize` that regrouped the manifests, should mend that. Neither is built. A gateway's first statement also misses it, since its planner has to start.
