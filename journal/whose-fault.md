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
