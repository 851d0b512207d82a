# Machines that fail at a job's peak

## The problem

On 256 workers, 0.2.0 lost its leader, an eighth of its hosts for 70 s and a store node. It was exact, but 27 s
slower. The hosts' slots stayed empty for 20 s, and 28 attempts stood still on the store at the scan's end. The aim
is 12 s, also when all three strike in the scan's last 10 s.

Two changes answered those gaps: a [quiet host stops counting](starting-a-fleet.md#hosts-that-are-cut-off) against the
platform's limit, and clients [leave a dead store node](a-dead-store-node.md). Checkpoints that are output also leave
less unsaved work. This entry is about what was left.

## How to measure it without a fleet

| Way | Shows | Hides |
|---|---|---|
| `bench outage`: 8 workers on 8 hosts and 4 MinIO nodes, as real processes | The election, the platform and MinIO | Crowds. A killed node resets its connections, where a vanished machine is silent |
| `EarlyMergeComparison -Doutages=PEAK,END`: the product's core and lease keeper in simulated time | 300 workers that fall silent at once, under a leader that has never heard of them | The platform's limit and the leader's cores. An election is assumed to take 1 s, and the store to stand still for 3 s |

Both were built, since each hides what the other shows.

| Seconds added | At the peak | All at the end |
|---|---|---|
| Real processes, `--work 35s`, one run on 12 cores of a busy machine | 0.2 | 4.7 |
| The model, 300 slots, median of five seeds | 1.7 | 2.9 |
| The model, 3,000 slots, one seed | 3.7 | 3.1 |

The aim is met in all of them, though [not on a fleet](#on-fleets). The 0.2 s is luck: the calm run's last stage was 1.2 s slower. The model's figures
are until the scan's readers could finish. In three seeds on 300 slots, the leader alone added 0.2 s at the peak and
0.7 s at the end, and the hosts alone 2.0 and 0.8 s.

## What I expected, and was wrong about

A stage may have remedies open for only about 6% of its slots, and a tenth were silent. I expected the rest to show
as a gap, since they wait for their leases to expire. But 4% of the slots for 10 s is 0.4 s of the fleet.

A silent worker leaves its slot to its backup at once. Without that rule, the model's peak costs 3.0 s instead of 1.7,
and its end 3.1 instead of 2.9.

## The largest gap that is left

In the real run at the end, one worker was cut off as the leader died. The new leader backed its task up as soon as
a slot was free. But it does not end a lease whose holder may only be slow to find it, and a task with a backup is
not cut. So six slots idled for 3 s, until the lease expired and the work was shared out.

Ending inherited leases sooner would win up to those 3 s. It would also restart healthy tasks whenever a crowd is
slow to redial, which a failover is meant never to do. With the aim met, it was left.

## On fleets

The leader was killed at about 90 s, a tenth of the hosts were cut off for 70 s from about 105, and one of four MinIO nodes was destroyed at about 150.
Each cell is one run, and each pair had the same machines and an empty store. The aim at 40 TB was 15 s more.

| Fleet | Calm, s | With the outages, s | Added |
|---|---|---|---|
| 5 TB on 375 workers, commit `3db9c632` | 193.2 | 216.9 | 23.7, a miss |
| 1.1 TB on 84 workers, with the change below. No write hung | 198.7 | 207.9 | 9.2 |

The model had promised 2 to 4 s. In the first pair the scan held each slot 11.6 s longer, the scan's tail was 10 s longer, and the last stage 4 s.
Of the 40 workers that were cut off, 24 had last saved about 80 s earlier. One more flush for everyone would have saved about 2 s, for a quarter
more traffic in every calm run, so it was not added.

### A write that hangs

The tail came from two tasks that saved nothing after the store node had gone. Each was due to flush at that moment, and probably met
[the dead node's lock](erasure-sets.md#a-dead-nodes-locks). A task reads on during its write, so both looked healthy until their input ended. Then
they were excused for as long as others queued to write. They were given up 47 s after the loss, and 24 slots redid their work while the rest idled.

I made one write in 150 slots hang in the model, which then showed the same delay. These are medians and worst times of eight seeds on 375 slots.

| Option | 0.9 MB/s each way | 0.9 MB/s in all |
|---|---|---|
| No outage | 182.5 (184.9) | 193.9 (195.2) |
| The three outages, with hung writes | 202.3 (212.0) | 204.9 (218.2) |
| Stop excusing a write that four rounds of other turns have passed | 202.3 (212.0) | 199.3 (217.2) |
| **Count the reading of such a task as a standstill,** if its worker says that a request stands still | 185.1 (185.9) | 198.2 (200.6) |

The excuse was my first suspect, and it was the smaller cause. The chosen rule leaves calm runs in the model exactly as they were. It needs other writes
to pass, so a store that stops altogether raises no alarm, and a long write that moves is left alone. A second try under a new key would need no leader,
but the segment's key is already in the task's notes, and it would cover only this one cause.

Real processes then showed a fault that the model had not. A proxy swallowed every request for one segment among 14 workers. My first version compared the
later turns with the number of writers at that moment. That number changes at every heartbeat, which probably kept clearing the doubt: the task was given up after
45 s, against 48 s with no rule. Rounds are now added up as turns end, and it was given up after 17 and 20 s in two runs. Those jobs took 146.0 and 134.0 s, against
147.0, on machines of different speeds, so they don't show a gain in the job's time.

## A frozen store node

`--lose LEADER,HOSTS,FROZEN_STORE` stops a MinIO process, whose machine goes on acknowledging packets. The job stood
at 92% for six minutes, until I ended it. The other nodes logged the loss within 30 s, and the leader's listings
worked again after 23 s. But no worker's write ended.

My guess was that only the writes under way had hung, and that their retries waited for the same key's lock. Every
slot was taken, so no backup could try another key. I had written a rule that gives up on a few attempts when all
stand still, when a `put` of a new key of 1 KB hung too. MinIO takes no writes at all in that state, so the rule
was dropped. The manual tells the operator to kill such a node.
