# Two nights of forty terabytes

## The question

What do the first and the next night take at 40 TB, into a table, where a real replicated store carries the exchange? The goals are 196 s and $12 for the
first night, and 45 s and $3.50 for the next, on 3,000 workers under 5% faults.

One machine can't answer that. It holds 32 workers at Lambda's link speed, and its slow store is a model that was 7 to 9 s short last time. It also hides what
the next night depends on: with 32 workers a day's scan leaves 32 tables of groups to merge, and with 3,000 it leaves 3,000, all within the same few seconds.
A smaller fleet can't answer it either. [An eighth of the size](forty-terabytes.md#an-eighth-of-that) forecast 193 s for a job that took 213 s.

So the fleet is the one that 0.3.0 had, 220 hosts and 32 MinIO nodes of 8 cores, and it runs one command: the plain query and three nights, with workers of 1 GB and 2 GB on offer.
The comparison between those sizes needs no fleet, and is made on one machine.

## The rehearsal and the forecast

The same command ran first on one machine, with the nodes in network namespaces, on 12 workers and then on 96. Every answer was exact.
From those runs and the slow store's, the forecast was 201 to 211 s and $11 to $12 for the first night, and 37 to 39 s for the next.

## What the fleet showed

The fleet had 256 machines: 220 hosts, 32 MinIO nodes, three schedulers and one for the client. It ran commit `c1f25f2c`, once, with seed 1:

```sh
fleet bench CONTROL full-size --size 40TB --file-size 2.7GB --worker-sizes 1GB,2GB --nights 3
```

The ideal is 170.8 s for the week, and 24.4 s for a day.

| Run | Seconds | Dollars | Workers lost | Answer | Goal |
|---|---|---|---|---|---|
| The plain query, into an output | 204.3 | 9.54 | 107 | Exact | 196 s, missed. $12, met |
| The first night, into the view's table | 204.2 | 9.48 | 105 | Exact | 1.05 times the plain query, met |
| The second night | 57.0 | 1.72 | 114 | Exact | 45 s, missed. $3.50, met |
| The third night | 51.7 | 1.73 | 159 | **Not checked** | |

0.3.0 took 212.5 and 214.5 s and $20.40 on a fleet of this shape. So the bill fell by more than half, and the time by 4%.

The fleet was given back when the third night's job had ended, but before the benchmark had checked that answer. That was a mistake, and it cost the final
report too, with its counts of requests and bytes. The first three answers count as exact because the benchmark stops at a wrong one, and it went on past each.
The third night's time is therefore quoted nowhere else. The raw timelines were not kept. The table below was read from them.

## Where the time went

These are seconds from the submit.

| | Plain | First night | Second night |
|---|---|---|---|
| The scan ends | 183.1 | 182.2 | 35.4, with 90% done by 30.8 |
| The merges end | 193.6 | 187.1 | 39.0 |
| The last stage ends | 195.4 | 193.9 | 45.1 |
| The table's commit ends | | 197.9 | 50.5 |
| The job ends | 198.8 | 200.5 | 52.5 |

The command's start, planning and the submit add 4 to 5 s to each.

The first night's forecast held. The next night's was 18 s too low, and the guess behind it was wrong in kind: it scaled the merges, which turned out to cost under 4 s, and
took everything else for fixed. What grew was the rest.

- The scan ends 11 s after its ideal, as on the first night. That is the start of 3,000 workers and the last stragglers, and it does not shrink with the input.
- The last stage had 16 tasks and took 5 s, while nearly 3,000 slots stood empty. On the third night it had 32.
- The commit took 5.4 s, on a worker that had to load the table library cold. On the first night it took 3.9 s.

A wider last stage and a committer that starts while the scan runs might win 6 to 8 s between them, which would still leave about 50 s. Neither is built.

The fleet cost 605 core-hours, and too few were left for a second run. So no figure here has a spread, and the fleet never ran on 2 GB alone.
