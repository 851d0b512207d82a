# Small data in the log

## The problem

At S3's latency a small query took 0.5 to 0.6 s, of which its task's own read was one trip in nine. The others wrote the result, and then published it: two markers,
a check, a manifest and their listings. Each further tiny stage added a write and a read, about 0.12 s, and an average TPC-DS query has ten of those.
A round of the log takes 4 ms.

## How a reader gets a logged segment

| Option | Verdict |
|---|---|
| In the stage's list of segments | **This was the plan, and it gives wrong failures.** The readers of a measured exchange get their keys in their payloads, and have no list. They would ask the store, and report a loss |
| Only for exchanges that are not measured | Estimates are poor, so many tiny exchanges are measured. And a writer can't tell, since any unread stage is measured at the next pause |
| The planning task copies the bytes into each payload | Up to 256 copies of each, in the log again |
| The worker asks the leader for each | It needs a request that survives a redial, and a wide stage would send millions |
| **In the grant, for the stage's inputs and those of the tasks that planned it** | Chosen. The operators don't know of it. If that is too much to send, the leader stores the segments under their own keys, which is the old path one trip later |

That last step also publishes a result of which only a part fitted the log, so there is one fallback for both.

A writer has to ask for the log, by `createPassingSegment`. Taking every small segment of an intermediate stage would have taken the parts of a view too, which a later job reads.
Jobs with their own JAR get no room. They start their own JVMs, so a trip is nothing to them, and their tests of lost segments still meet real objects.
A job that must bundle its notes gets none either. A system test showed that logged segments would have brought their notes into the log, past that bound.

## The end of a query

One record ends it and keeps its rows. `answers.pml` fails if the look at the markers is skipped or began before the query arrived, or if rights are judged only before the record.
The gateway's submit still gets a marker if its job runs for 250 ms, which all such jobs share. I tried 2 s, and went back, since a test of lost logs rests on that bound.

An answer lasts as long as a stored result does, and the gateways expire both. Dropping it once it was fetched would have weakened the promise that a request can be repeated.
In a flood the history limits it, as it did before, but it is forgotten after three minutes at the soonest, where a stored one had eleven.

## Purging

Ratis purges only whole files, and has no call that ends the newest one while the log runs. So a quiet member would have kept rows for months.

| Option | Verdict |
|---|---|
| Smaller files | No bound in time |
| Have Ratis act as if it had installed a snapshot | That clears its queue of writes |
| **The leader appends 8 MiB that every member skips, and then a signal to take a snapshot** | Chosen. It happens once in 15 minutes, and only if something was logged. 0.6.0 skips such entries too |

## Keeping up

At 300 queries a second, the eleven minutes until a last sweep would hold 200,000 jobs, each with three sweeps and a stored timeline.
A query for which nobody wrote anything now has none of those.

My first test of that was that it reported no write and had as many grants as tasks. A tester, which was a model, broke it within the half hour: a dropped merge reports nothing, and counts as a task.
Its object stayed for good. The leader must now have seen every attempt end with its result. The simulator had missed that, probably because its merges seldom run in a query that logs everything.

The scheduler's core then ran 300 queries of two stages a second for five minutes of virtual time, in one process on a busy machine. These are single runs.

| | Every review walks all jobs | Reviews pass over swept jobs |
|---|---|---|
| Jobs held, from the third minute on | 54,000 | 56,000 |
| The ticks of one second, in five samples from then on, ms | 506, 330, 568, 399, 515 | 38, 27, 14, 182, 14 |
| A snapshot | 17.8 MB | 18.5 MB, in 0.35 to 0.64 s |

The 182 is the walk through the whole history, which then comes every 11 s. A member applies nothing while it writes a snapshot, so at that rate the leader pauses for about half a second each minute.

## What the log pays

These are bytes of one member's log for each query, in means of 20. The first is mostly the query's plan, as it was before.

| A count of some rows | A join of two groupings | 2,000 rows of two numbers |
|---|---|---|
| 5,200 | 10,800 | 49,300 |

500 clients then sent the last at once, to six workers on five busy cores. All got their rows within 52 s, none had a manifest, and the log grew by 23.6 MB.

## Measured

a94d8e7d and 8018f0ee ran alternately, three times each, on a quiet machine of 32 cores, with `--profile aws`, 24 workers and 16 planners. The later commit also has other changes, such as zstd for new tables.
Each load lasted 3 s and the first began at the start, so the processes were still compiling. Every answer was checked.

```sh
verify/small-statements/measure.py ./mayfly --seconds 3 query:60 query:200 query:200 query stages spread:50 spread:100 insert insert:100 update:4
```

| | Before | Now | Goal |
|---|---|---|---|
| A lone small query's median, s | 0.46, 0.44, 0.50 | 0.093, 0.087, 0.099 | 0.2 |
| Its p95, s | 0.78, 0.78, 1.01 | 0.14, 0.15, 0.15 | |
| A lone join of two groupings, s | 0.75, 0.80, 0.81 | 0.19, 0.18, 0.18 | |
| Queries a second from 200 clients, in the second such load | 53, 55, 52 | 122, 119, 113 | 300 |
| Their p95, s | 4.8, 4.8, 3.7 | 2.6, 2.6, 3.2 | 1 |
| Processor time for each, with compilers, ms | 294, 241, 296 | 193, 191, 208 | 30 |

On five busy cores, three alternate runs gave a lone query 0.62, 0.60 and 0.52 s before, and 0.19, 0.43 and 0.21 s now.
After a minute of load there, a query took about 100 ms of processor time without the compilers. The leader and the planners each took over a quarter of that, in flat profiles.
A query makes about ten requests to the leader, by the code, and merging those is the next step. No load has run for ten minutes on real processes, or beside the main job.

## Not built

- **Chains of tiny stages on one worker, and dropping idle planning tasks.** A tiny stage now costs two rounds of the log and its own computing. The newest idle worker is taken first, so it is mostly the same one already.
  A chain would save one of the two rounds, and need a grant for a stage that has not opened.
- **The result of `mayfly sql`, when it plans for itself,** still has a manifest. Its start takes longer than all those trips.
- **A separate limit in the history for small changes of tables** was built and taken out. It let a failed send outlast the later successes, and a test of forgotten sends rests on their order. So a flood of `INSERT`s still pushes the night's jobs out.
- **Charging for cold workers in a stage's width.**
