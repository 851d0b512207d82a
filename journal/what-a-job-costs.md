# What a job costs, and how long it has left

One day's jobs showed 1,437 GB-seconds of the 1,831 that the platform billed. A job was charged for its
leases, and a worker is billed from its start to its exit. A cost limit on such a figure would let a
job whose workers keep dying spend without bound.

## Cost

Only the last option was built.

| Option | |
|---|---|
| Ask Lambda for each call's log tail, with its billed duration | Exact, but there is none for a duplicate, an event or an earlier leader's call |
| Have workers report their age | The dead and the zombies, which are most of the gap, report nothing |
| Spread the fleet's unleased time over the running jobs | Charges a small job for a large one's zombies |
| Follow each run of an invocation, and bill the time outside its leases to its next or last job | Chosen. One more log record for a job, at most twice a second and when a stage ends |

Measured on four workers of a shared machine, one run each, with SQL jobs of 0.2 to 13 s:

| | Leases alone | Jobs' costs | The platform's meter |
|---|---|---|---|
| 7 jobs, no faults | 34.2 GB-s | 100.1 | 95.6 |
| 10 jobs, 40% faults (11 fired) | 173.9 | 407.7 | 404.3 |

Invocations matched exactly. The excess was 50 to 80 ms a call, which we take to be its way to a
sandbox and back. A job's figure at its end lacks its workers' last idle second, since it is not yet
known whether another job will use them.

### The platform's queue

The leader at first counted a worker from its own call. Once hosts limited how many processes start at
once, `CostTest` failed on two cores, 23% over the meter. With six busy loops on those cores it was
28% over, 23.4 s against 18.3 s, and the platform's records showed 4.0 s of the 5.1 s between the calls
and the starts of their processes. Lambda does not bill that wait either.

| Option | |
|---|---|
| Count from the dial | Leaves out the JVM's start, which is billed: 6.2 s of those 18.3 s |
| Correct the figure with the call's log tail | Comes when the worker ends, up to ten minutes after a cost limit has acted on the wrong one |
| The worker reports its age | Leaves out the time for which its greeting waits, which is longest in a storm |
| The worker reports its start by the wall clock, and the leader keeps that between the call and the dial | Chosen. A wrong clock can do no worse than the first option or the old way. It also replaced a guess about duplicates |

A cold worker takes its start from `/proc`. `ProcessHandle` adds ticks to a boot time in whole seconds.
Under the same six busy loops the figure was then 2.7% over, 20.9 s against 20.3 s, with 2.0 s in the queue.

With 12 s lives on a busy machine, one run of 248 attempts came out 2.3% under the meter, and one of 48
attempts 1.1% over. The shortfall was not traced. A cold process exists before the platform's meter
starts, so it should not be short. A warm one reports its start only once it has been woken, and the
meter also includes invocations that still run, which the leader has yet to bill.

## Time left

The first estimate scaled the running stage's pace by later stages' weights, capped at ten times as
long for each task. It passed its tests and told a real 6 s query that it had 4 min 43 s left: a scan's
weight is bytes, and an exchange's is a fixed span of 2^40. Now weights that look over ten times heavier
are ignored, and the stage goes by the bytes that its inputs have written. Its first second also gave
24 minutes, so a stage has no pace until it is a fifth done or has run for 3 s. And a run-time planner
is one task with all the bytes as its input, which made 4 s look like 15, so those bytes are shared
among all the job's workers.
