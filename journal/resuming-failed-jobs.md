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

## Raising limits

A limit only rises, so a late copy of a request undoes nothing. The leader may propose a failure while a raise is on its way to the log. So the failure names
the limit that it rests on, and is refused if that has been raised.
