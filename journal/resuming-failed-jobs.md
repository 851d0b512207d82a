# Resuming failed jobs

## The problem

A stress test failed a job of 22 stages on one bad row, with 20 stages done. A retry ran all 62 tasks again, and so did a retry after a
cost limit. The record that failed a job dropped its tasks, and the janitor then swept its segments.

## Who goes on

None of the first two was built. They were judged by reading the code.

| Option | Why not |
|---|---|
| The failed job runs again under its own id | Waiting clients, timelines, keys, gateways and the leader's soft state all rely on an end being final. It would also need a second path through admission |
| A new job names the old job's objects | Manifests, prunes and the catalog require a job's files to lie in its own folder. So the last stage could never be reused, and a job of one stage would gain nothing |
| **A new job takes over the old job's folder** | Chosen |

An heir's id is the first job's with a suffix, and `Layout.jobFolder` drops the suffix. Everything that asks whether a job wrote a file then
works unchanged. A resume is an ordinary reservation and submit, so paths, keys, conflicts, rights, load and levels are judged by the code that already did so.

The price is that one folder has several jobs, of which only one may delete. The Spin model `resume.pml` breaks without each of four rules:
kept work is not swept, a job stops sweeping when its heir starts, an heir that never started sweeps nothing, and the record that starts one heir ends the
reservations of the others. A fifth concerns a log that has gone back in time, and so does not know the heir. Its sweep must spare the manifests and commits of every job of the folder.

## What is reused

Following a changed file through the plan would need the scheduler to understand plans. It compares bytes instead: a task's JAR, code, range, payload
and lists of input segments, which are all that a worker is told. A mended file, a moved table and the clock then need no rule of their own, since
each changes a payload or code. A mended query keeps its unchanged stages for the same reason. A needless difference costs only time.

Four things got in the way.

- **Plans depend on load.** A scan's tasks follow the job's share of the slots. The first plan's slots and share now travel in the job's recipe.
- **One changed size moved every cut.** Files are laid end to end, so a mended row would change all of a scan's tasks. Cuts now go by sizes rounded to 0.4%. With one of six files mended, three of four tasks were kept.
  Planning from the old cuts would also survive an added file, but the client would have to fetch and understand the old payloads. It was not built.
- **A planning task holds the whole query,** so any mended input makes it run again. The stages that it had planned stay as spares, and are matched against its new plan.
- **Findings were facts of the job.** A stale one would fail a mended job for ever, and dropping them all would miss a file whose unit differs from an inherited one's. Each now records which tasks found it.

SQL has no function of chance. A user's own code may use anything, and nothing shows that, so it inherits only under `--repeatable`.

## Results

| Tasks run by the retry, of 62 | Before | After |
|---|---|---|
| After a bad row in the last join | 62 | 5 |
| After a cost limit | 62, with 31 run before | 5, with 58 run before |

These are single runs on three workers.

The simulator found one fault in the design. An heir that was abandoned freed its key, so a late copy of the first submit started a new job. Such an heir no longer counts as the key's last job.

## Going on only as itself

A tester, which was a model, found that `resume` could report a success that was not its own, and could lose rows.

| Fault | Cause | Now |
|---|---|---|
| It reported another statement's success | A retry with a mended query is an heir too, and `resume` followed every heir | A status says whether the heir has the same request, and any other is a refusal |
| It replaced a newer output or table | A failed job holds nothing, and its resume was admitted as a new request | A resume declares that it goes on. The leader refuses it if what it would replace is not what the failed job found |
| Of two resumes at once, one failed | The winner takes the recipe with the work | The loser follows the winner |
| A keyed file was told to take a new key, which would double its rows | Only a lone `DROP` explained a table that had gone | Every drop, replacement and rename in the file is followed. No refusal advises a new key except for what is missing |

A retry keeps its own rule, and is not checked in this way. It is a new request, and a workflow that sends it means it now.
An insert, an update or an overwrite of a partition is not checked either, since it is planned on the rows that are there.

The first version of this change planned again after a conflict by resuming the heir. But a job that meets a conflict keeps no work, so that was always refused, and no test had a conflict.

| Option | |
|---|---|
| An heir keeps its work after a conflict | Any command could then go on. But it changes a rule of the log, holds back deletions, and fails an heir that has committed nothing. Not built |
| **The command plans again, under the submit key of a detached statement's next try** | Chosen. A repeat of the resume finds that try. Only the command that took the recipe can make it, so another is refused until it exists |

## Raising limits

A limit only rises, so a late copy of a request undoes nothing. The leader may propose a failure while a raise is on its way to the log. So the failure names
the limit that it rests on, and is refused if that has been raised.
