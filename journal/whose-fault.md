# A failure has an owner

## Problem

Healthy jobs failed. One host with a wrong storage key failed a four-task job three times in three,
because the task went straight back to the worker that had just come free. An expired token spent all
20 tries in 0.3 s. Five minutes without a dial-back failed an acknowledged job. A function that threw
once was reported as bad input, and a call that blocked for 50 s was ended as stuck.

[The budget](failure-budgets.md) counted tries. It had no notion of time, or of whose fault they were.

## Options

| Option | |
|---|---|
| More tries for storage | Any number is spent in moments when a refusal takes 15 ms |
| Stop using a host until it proves itself | One bad object would stop a cluster of one host. And a parked worker holds no slot, so the fleet would keep invoking more |
| Pause the whole job | One bad object would hold up all its other tasks |
| Pause the task for growing times, and avoid the host for 2 s around each try | Chosen, and the only one built |

The host is avoided again when the pause ends. Otherwise the platform offers the same warm sandbox,
and a one-task job never leaves the bad host. In the core's test, an hour of refusals costs 100 to 130
tries.

A denied input gets two tries and not one, because a host can have a valid key and too few rights. A
lost worker still costs a twentieth of the budget: a task that halts its JVM looks just the same.

## Wrong guesses

- Making storage failures free exposed one that was the job's. A state too large to save in a lifetime
  was reported as storage standing still, because the short last part of a large object counted as a
  small write. Its job used to fail after twenty tries, and now never did.
- A call of 500 s needs a new worker, so running out of time was charged only with nine tenths of a
  life left. But a successor is invoked early and waits, so no try was ever charged. A worker's first
  task now counts from half a life.

## Time that was not the job's

### Problem

An attempt that ran out of time cost a third of the budget, unless storage stood still at that very
moment. At a load average of 240, 19 missed hand-offs were charged. A restore that a lost MinIO node had
stretched to 16.8 s of a 25 s life was too. With 48 writers and the whole cluster on three cores, it failed
a healthy job.

### Options

| Option | |
|---|---|
| Make running out of time free | A step that never returns would run until its deadline |
| Make it free whenever the host is loaded | A job's own spinning tasks load the host, so that job would never end |
| Judge storage against a function's nominal link | On a slower link, a state that can never fit would be storage's fault for ever |
| **Charge the share of the attempt that was the job's own, and judge storage by the best speed that the cluster has shown** | Chosen, and the only one built |

Under lasting load, a step that needs a little more than a life offers can't be told from one that never
returns. So a job still ends, but only after three lives of its own time with no checkpoint.

The wait for a core is the kernel's own count, for all threads. It is capped by the time in which the
process did not run, so its own threads and collector never look like a loaded host.

### Wrong guesses

- **The hand-offs were not the whole fault.** With them excused, the same run failed on twenty lost workers
  in a row: starved workers missed their heartbeats, their redials and the end of their lives. Such a loss now costs
  4 thousandths and not 50. A crash still costs 50, since starving does not cause one.
- **Some hand-offs were simply late.** The margin assumed 40 MB/s on a link of 3, and each successor made the
  same mistake. It now uses the leader's best speed if that is lower.

### Runs

The job has 48 writers, 24 s lives, 40 Mbit/s links and a fifth of its attempts hit, and its leader is killed or
paused four times. The whole cluster shared three cores of a busy machine. Each row is one run.

| Code | Seed | Result | Hand-offs | Out of time, and not put down to storage |
|---|---|---|---|---|
| Before | 18115 | Failed | 0 | 16 |
| Before | 18125 | Failed | 1 | 23 |
| With only the time excused, and a build on the same cores | 18115 | Failed, on lost workers | 0 | 1 |
| Now | 18115 | Exact | 28 | 0 |
| Now | 18125 | Exact | 32 | 7, each naming the host |

The first run also shared its cores with builds. Slow storage was tested with scripted times only.

### Still open

- A worker that is lost before it has reported 3 s without a core costs the usual twentieth.
- The best speed is known only after one write of over 4 MiB, and a new leader forgets it. Until then only
  storage that is slower than 0.5 MB/s is excused.
