# Commits in groups

## The problem

100 inserts into one table at once took 68 s under `--profile aws`, against a goal of 30 s. Each had a turn of
0.68 s: about 0.2 s in its commit stage, and the rest for a marker, a check and a listing before its seal.

## Options

Only the last was built. The others' times are estimates from those two figures.

| Option | For 100 inserts | Against |
|---|---|---|
| A stage builds on its predecessor's unsealed head | 20 s | The stages still run in a row, and one failure spoils all after it |
| One task writes a head for each waiting job | A few turns | 100 heads and manifest lists that nobody reads, in another job's folder |
| One task reads the waiting jobs' inputs | A few turns | The scheduler would seal jobs with an unfinished stage, and one job would need the others' code to judge their conflicts |
| **Each waiting job makes an offer, and one task makes one snapshot** | 2 or 3 turns | A roll-back can't part a group |

An offer is the result of the job's own commit stage, so the job is finished, counts its own rows, and is fenced
like any other. The scheduler does not read it. It travels in the log and not in the bucket. Otherwise the sweep of
a cancelled job could take it from under the task that reads it, and fail an innocent job. Making it does not load
Iceberg's library.

A group is one commit, with one copy that holds a summary for each job. With a copy for each job, a rebuild could
end between two of them, and have rows without their key.

## Measured

Three schedulers, eight workers and the client shared four cores of a busy machine, under `--profile aws`. Each
row is one run on a new table, and each ended with the right count and sum.

| Run | Keys | Time | Snapshots |
|---|---|---|---|
| 1, with everything cold | No | 11.4 s | 2 |
| 2, 4, 6 | Yes | 6.6, 5.9 and 5.2 s | 2 |
| 3, 5 | No | 4.5 and 3.9 s | 3 and 2 |

Two turns are 1.4 s of that. The rest was not profiled. It holds 100 plans and 200 tasks on eight workers.

## What the checks found

- After a lost log, the job of a rider showed as failed, since it was looked for under its group's name. Two of
  300 simulated runs showed it.
- An older fault: a commit stage that was granted just after its table's `DROP` was sealed had no head to build on. It
  reported a conflict before the drop was served. Such a stage now only makes an offer, and is opened again.
- Groups at first never formed, because a waiting job's stage was not opened. All simulated runs passed, and only the
  counts of their branches showed it.

## Since 0.6.0

One snapshot for a group was a mistake: [a roll-back undid other users' inserts](bugs/l12-roll-back-undoes-a-shared-snapshot.md).
Each job now has its own, in the group's one head. The times above are from before that.
