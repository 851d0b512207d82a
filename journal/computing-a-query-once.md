# Computing a repeated query once

## Problem

Each use of a `WITH` query was computed again, so a funnel of four steps scanned its events ten times.

## Options

| Option | Why not, or why |
|---|---|
| Always keep a `WITH` query that is used twice | Not built. It would store whole tables, and stop each use's filter from skipping folders |
| Reuse equal exchanges in the finished plan | Not built. Pruning and join order make the uses differ by then |
| **Plan each repeated step both ways, largest first** | Chosen. It also finds repeated scans, and the two halves of a `FULL` join |

A kept step has the columns that any use needs, and the rows that any use's filters pass. It is not
kept if the uses' filters differ and one might guard something in it that can fail.

The comparison rests on guessed sizes, which take all columns to be equally wide. So rows that would
otherwise never be stored count double. That factor is a judgement, and was not tuned. A table whose
one used column is most of its bytes can still be kept at a loss.

## Measurements

A funnel over 408 MiB of JSON Lines on 4 local workers. Times are of the second and third runs on a busy
machine, with all of one version's runs before the other's. The later version has other changes too.
The results were equal.

| | Scans | Stages | Workers' seconds in tasks | Submit to manifest |
|---|---|---|---|---|
| 0.2.0 | 10 | 31 | 6.0, 5.7 | 1.9, 1.8 s |
| Shared | 1 | 23 | 1.7, 1.5 | 0.9, 0.7 s |

I expected four scans, one for each step. Keeping the three columns that they use, 5 MB, was cheaper still.
