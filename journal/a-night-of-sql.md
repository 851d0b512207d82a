# A night of SQL on real bytes

## The problem

`bench night` runs tasks that sleep, so it can't show what a burst costs in bytes, dollars or a task's own overhead.
`bench sql-night` runs real queries with Redset's mix of sizes beside the nightly job. Half arrive within 5 s, and the
leader is killed among them. It runs the same jobs one at a time first, and checks every answer in both rounds.

The first runs had `--slots 8 --analysts 50 --seed 1`: a quarter of the jobs on a quarter of the slots, on 20 cores of a busy
machine. [The full night](#the-full-night) came later.

## What the first run showed

Only the burst missed its aim. Each job's attempts showed two causes.

- The ideal shares the links and has no fixed cost. The burst ends with its one large query, whose 4.4 s of reading take
  6.4 to 8.2 s on an idle cluster. That overhead and an election exceed the 1.6 s that the aim allows.
- Medium queries were planned for an idle cluster. One had eight scan tasks, which ran one after another on its single slot.
  Each held the slot for 0.15 to 0.3 s, where the link reads a task's least 4 MB in 0.05 s.

## Options for the second

| Option | |
|---|---|
| Tasks of at least 32 MB, always | It adds up to 0.4 s to every small query on an idle cluster. Not built |
| Let the leader join waiting tasks | It knows the load best, but that takes a new kind of record. Not built |
| **Plan by the job's share of the slots** | Chosen. The client already fetches the cluster's status. A task is smaller than 32 MB only if the share can run all of them at once |

If the load falls after the submit, the job loses at most the 0.4 s in which a link reads 32 MB.

A submit that has a key and no source is recognised by its plan, so it is always planned for an idle cluster. My first version
did that for every submit with no source. That includes the benchmark's, so its run changed nothing, and is the second column here.

| | Aim | Before | Before, on a busier machine | After |
|---|---|---|---|---|
| The machine's load average at the end | | 48 | 135 | 47 |
| Scan tasks of the burst's 11 medium queries | | 55 | 56 | 26 |
| Their seconds in slots | | 19.2 | 25.5 | 13.4 |
| Those queries' median, s | | 3.2 | 4.3 | 1.9 |
| Small jobs' p95 over idle, s | 3 | 2.13 | 2.66 | 0.82 |
| The same, away from the leader's death | 1 | 0.13 | 1.44 | 0.76 |
| Bytes against the jobs alone | 1.05 | 1.034 | 1.048 | 1.035 |
| Dollars against the jobs alone | 1.15 | 0.89 | 1.10 | 0.92 |
| The burst against its ideal of 10.9 s | 1.15 | 1.94 | 2.76 | 1.63 |

Each column is one run, and the first two show how much the machine's load matters. The count of tasks is the change's sure gain.
Small jobs' waits depend mostly on how long the failover takes, so I do not credit the change with them. **The burst still misses its aim.**

## What the leader's death costs

In the first run, small jobs that came in the 2 s after it waited up to 2.6 s to be accepted. Their tasks then began within 0.7 s.
So their wait is the failover, and not the queue for slots.

## The full night

`./mayfly bench sql-night --seed 1 --attempts FILE` ran 400 jobs on 32 slots and 32 quiet cores. By then a busy cluster's tasks
had grown from 32 to 128 MB. Each column is one run, and all 400 answers were right in both rounds of each.

| | Aim | First run | With the two changes below |
|---|---|---|---|
| Small jobs' p95 over idle, s | 3 | 1.02 | 1.21 |
| The same, away from the leader's death | 1 | 0.60 | 0.32 |
| Bytes against the jobs alone | 1.05 | 1.022 | 1.021 |
| Dollars against the jobs alone | 1.15 | 0.77 | 0.76 |
| The burst against its ideal of 75.2 s | 1.15 | 1.37 | 1.25 |
| Medium jobs' p95, s, which is 2.7 to 2.8 alone | | 8.9 | 5.8 |

## Where the burst's time goes

The burst ends with a query of 67 GB, which is 861 s of one link. It shares the slots with the nightly job and, for much of the
time, with another large query. So ten seconds of slots that it loses delay it by about one. The trace showed these gaps.

- **Its scan had a long tail.** It had 32 tasks of 27 s on 10 to 16 slots. The last seven ran for 27 s while the nightly job
  took up to 25 slots. Nothing was split, because the splitter took any queue in the cluster to mean that freed slots would go
  to others. Under fair shares they come back to the job.
- **Medium queries held slots for 317 s to do 198 s of work.** Fifteen of them had 185 tasks in their last stages, and most
  found no rows. Under a head start, such a task can still make another job's task yield.
- **It yielded 115 times.** Its scan held slots for 922 s, although a task that is left alone takes only 1% longer than its link.

| Option for the tail | |
|---|---|
| More and shorter tasks for large jobs | What a scan passes on grows with its tasks, on an idle cluster too. Not built |
| Let a job that is nearly done go first | It takes slots from another analyst's share. Not built |
| **Count the slots that the analyst could claim as spare** | Chosen. With one analyst that is the same number as before |

For the second gap, a small exchange's readers now follow the rule of a scan's tasks. The share is fixed at the submit, because
every round of planning must reach the same answer. A small exchange may therefore keep one reader for up to 128 MB after the
load has gone.

`--burst-only` skips the round of single jobs and cancels the night after the burst, which takes three minutes. Each cell is one
run with `--seed 1`, but the first column's SQL figures are from the full night above, whose processes were warmer.

| | Before | Splits by share | And fewer readers | Both, with tasks of 32 MB |
|---|---|---|---|---|
| The burst against its ideal | 1.37 | 1.26 | 1.23 | 1.26 |
| Medium queries' seconds in slots, for 186 s of work (198 s in the first column) | 317 | 298 | 252 | 324 |
| Their finished tasks | 836 | 765 | 373 | 638 |
| Their yields | 69 | 70 | 1 | 83 |
| The burst with `--own-code`, whose aim is 1.3 | 1.88 | 1.58 | 1.64 | Not run |

Differences of 0.03 in the burst's time may be noise. The counts and the seconds in slots are the better evidence, and they
favour 128 MB over 32. I expected fewer readers to help most with own code, where a reader may cost a JVM. The run did not show it.

## What is left

**The burst still misses its aim, by more with own code.**

With SQL, the large query still yields 130 times and its scan takes 63 s of slots beyond its work. Its two last stages take 3 s.
Being late also makes it meet a large query that the ideal has it miss.

With own code, slots had no task for 15 to 17% of the burst, against under 1% with SQL. There were over 1,100 workers, against 33,
and in a sample of 56 the median one began its first task 0.5 s after it was invoked. Faults are drawn for each invocation, so
56 to 60 fired, against one. Fifteen of those froze a worker or silenced its connection. The benchmark's platform allows no more
workers than there are slots, so each probably keeps its slot empty until it ends. Small jobs' p95 in these bursts was 3.2 to 6.5 s.
