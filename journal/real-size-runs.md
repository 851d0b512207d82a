# The main job at its real size

## Problem

Every earlier figure for the big job came from tasks that slept over 1/1,800 of the bytes. With real
bytes, 3.6 TB on 256 workers did not finish. [planning-as-a-task.md](planning-as-a-task.md),
[one-task-for-each-slot.md](one-task-for-each-slot.md) and [exchange-requests.md](exchange-requests.md)
have the redesign. This file has what real machines then showed.

## The limits

| For a worker with 13.3 GB | Seconds |
|---|---|
| Its link, at 78 MB/s: the ideal | 171 |
| Its core, at the measured 0.35 cores for a full link | 60 |
| Writing its 37 MB of totals, and one read of them | 1 |
| The command's start, the plan, the log and a cold start | 2 |
| Work lost with 3.5% of workers, with three checkpoints, spread over all | 1 to 2 |
| Two or three short stages, each with a round of planning | 3 to 5 |

So about 1.05 times the ideal is the floor on a store with no limits of its own.

## Rehearsals on 256 workers

24 hosts and 32 MinIO nodes, with 5% faults. Seconds over the ideal, one run for each figure.

| Step | 3.6 TB | 448 GB | 114 GB |
|---|---|---|---|
| The redesign, with the old straggler rules | 22.8 | 18.0 | 18.2 |
| One estimate, and backups | 15.4 | 15.6, 13.9 | 7.8 |
| Workers kept for the next stage; fewer yields; requests costed as overlapping | 16.5 | 14.2, 12.7, 12.9 | |
| Requests costed as a sum again, with a budget for each slot | 16.6, 17.1, 17.7 | 13.9, 13.6, 11.4 | 11.5, 12.8, 9.2 |

Only the first step is clearly beyond the noise. The later ones were kept for what they did to counts.

**A committed segment went missing.** The first 114 GB run rolled a task back, though no fault had
touched storage. The answer was exact, and it would have been easy to pass over. The cause was the new
second request for a late write: when the faster PUT is answered and the slower one's connection is
closed, MinIO undoes the slower one by deleting the object. Racing two PUTs by hand on the same store
lost about 110 of 3,100 acknowledged objects. With `If-None-Match` on both it lost none of 3,100. No test on one
machine had shown it. [reading-ahead.md](reading-ahead.md) has the fix.

**Short stages paid for silent workers.** A merge whose tasks took 1 to 3 s lasted 6 to 9 s, because one
worker in it was frozen or cut off and was given up after 2.5 to 5 s. Backups brought that to 3 to 5 s.

**The mergers were all new workers.** 62 of 64 had run no scan task. The idle timeout of a second had
dismissed the fleet while the scan's last pieces ran. Up to 512 now wait five times as long.

**The splitter acted on noise.** Whenever a slot was vacant for a moment, it cut every running task that
looked 15% late, by a speed seen over three seconds. A task that had just resumed was cut three times in
seven seconds. One run made 107 pieces in its first 20 s. With 3,000 workers some slot is always vacant,
so running tasks now yield only near the end, or for a slot that nothing else would fill.

## Forty terabytes

One run, on 256 machines with 2,036 cores: 3,000 workers on 220 hosts, and 32 MinIO nodes. It was exact,
and took 666 s against an ideal of 171.

For 180 s it went as the rehearsals had. All slots had a task within 4.2 s, and the scan reached 98%.
Then no task finished for over 70 s. Tasks of equal length end together, so 3,000 workers offered the store
111 GB at once, 94 uploads for each node. The node that I looked at had idle cores, had marked its peers
offline, and held 11 GB of abandoned temporary files on a disk that was 92% full.

| Attempts that failed to write | |
|---|---|
| No answer after several tries | 1,792 |
| The store had lost a part of the upload | 584 |
| Other errors from the store | About 200 |

Each of those lost its work since its last checkpoint, and was split and run again. So the job read 49.6 TB,
wrote 875 GB, and made 12,340 pieces. The acknowledged objects of 11 tasks then could not be read, and I did
not find out why. That rolled back a plan with 511 running mergers, and the answer was still exact.

**My mistake was in the rehearsal.** I kept the number of storage nodes and multiplied the workers by
twelve. I took the store's 4.8 GB/s to mean 23 s for the last writes, as if it would queue them. The
rehearsal should have had the real run's 94 workers for each node, which 375 workers and four nodes would
have given for an eighth of the price. The run then used the machine time that the run with outages and
the storm needed.

I made that rehearsal afterwards, twice side by side. My guess was that our own impatience fed the
collapse, since an upload that is silent for 5 s is sent again. One fleet waited eight times as long
for any write over 4 MB.

| 5 TB, 375 workers, 4 nodes | Seconds | Scan ended | Failed attempts in the scan | Pieces |
|---|---|---|---|---|
| As it is | 273.6 | 226.7 | 11 | 2,029 |
| Waiting longer | 278.8 | 213.8 | 12 | 1,358 |

That shows no gain, and the change was taken back. Parts were lost in both. Neither broke down as the large
fleet had, so the ratio is not the whole cause. Four nodes form one erasure set and talk to three peers
each, where 32 pass most uploads on to another set.

[Turns to write](turns-to-write.md), [smaller partial results](smaller-partial-results.md) and a
[straggler model](slow-and-lost-workers.md) that counts a full store came of this. The whole job has not been
run since.

## The short runs again

With those changes, 448 GB on 256 workers took 14.7 s over the ideal in one run. That is no better than the
13.9 s of the same seed before, though the merge fell to 2.7 s.

| | Seconds |
|---|---|
| The command, the first on a new cluster, until the submit | 1.9 |
| Until the median slot has its task | 1.8 |
| The median task, beyond the ideal: a cold JVM, one checkpoint and the last write | 2.9 |
| Waiting for the last task, with 11 workers lost | 2.9 |
| Two rounds of planning, the merge and the last stage | 5.0 |
| Publishing | 0.2 |

No part is large, so the goal of 12 s needs several of them to shrink. At 114 GB the job ended after about
16 s, or 10 s over. The run was cut off before it had checked the answer, so that is not counted.

## What did not work

- I took the store's requests to overlap with the tasks' work, and combined the two times as the root of
  their squares. The planner then chose 256 mergers where it had chosen 128. The merge took as long, 4.5 s
  against 4.3, since this store's bandwidth is the limit. The job made 53 requests a worker, against a
  budget of 50. Costing every request at half as much again instead left 32 readers and 256 mergers for
  40 TB, which the model itself put at several seconds more. The sum came back, with a budget.
- Transparent huge pages for the worker's heap: 23.9 s with them and 22.5 s without, for one worker's
  aggregation, side by side on a busy machine. Not adopted.
- One PUT for a 37 MB segment would save four requests of five. But single PUTs are sent twice when they
  are late, and at the end of a scan all 3,000 are late together. Not built.
