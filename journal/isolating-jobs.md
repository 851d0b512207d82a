# Keeping one job's code from the next

## The problem

Each job had a class loader of its own, but not a process. One job's `TimeZone.setDefault` changed
another's published rows, with no error. Static fields, threads, temporary files, JDBC drivers and
native libraries stayed too. Resetting them one by one can never be complete, so the boundary has to
be the process. The question was which process ends.

## The options

`isolation.IsolationComparison` times a one-task job with a JAR, from its invocation to its commit.
Each figure is the median of 11 jobs on a shared 32-core machine, with the start-up cache.

| | Plain, ms | TLS, ms | Resident, MiB (plain) |
|---|---|---|---|
| **The worker exits, and the platform starts another** | 118 | 368 | 64 |
| A parent that stays starts a child for each job | 124 | 370 | 122 |
| The parent keeps a spare child ready | 33 | 234 | 122 |

A child gains nothing unless it is started ahead, and then 0.1 s. It costs a second JVM in every
sandbox, a relay for invocations, and a second kind of death to report. The spare would also have to
start between invocations, when Lambda freezes the sandbox or bills for it. So the worker exits.
`bench small` then took 0.21 s at the median and 0.28 s at worst from submit to manifest, against a
limit of one second. The table leaves out what Lambda itself needs to start a runtime again, which
was not measured, and which is the best argument left for a child.

## What the scheduler had to learn

- **A slot no longer moves for free.** The fair queue gives each free worker to the neediest job. Two
  equal jobs with short tasks would end each other's workers all the time. A dedicated worker
  therefore stays with its job up to the job's share, and is dismissed only when another job is short
  of slots.
- **Preemption for a head start counted only the slots in hand.** A dedicated worker that yields is
  not in hand: it leaves. Each tick would then have taken one more while the small job's worker was
  starting. Jobs with their own code are now measured against the whole capacity.
- **An interrupt can spoil the same job.** One that lands in a static initializer leaves the class
  unusable, so a worker that interrupts a job's code ends too. At first only the worker knew that. The
  simulator found a roll-back that granted it a new task as it left, and charged that task for a
  death (seed 1916 at the time).

## Keeping most jobs warm

A new process also has to compile the operators again, which costs more than its start. Most Java
dataflows use their JAR only to plan. The client already hears of every class that a stage's code
holds, so it leaves the JAR out when all of them are the JDK's or the engine's, and such a job shares
workers as SQL does. The first version went by the class's name, and so took an array of the engine's
types for the job's own. `IsolationTest` counts cold starts, and caught it.

Ending the process does not empty Lambda's `/tmp`. The worker empties its temporary folder when it
starts, but only under a name that shows it to be the worker's alone. Files that a job writes to a
fixed path elsewhere in `/tmp` do stay.

## Staying warm at a hand-off

Ending the process with every invocation made a hand-off with every slot busy take 0.87 s at p95, where
it had taken 0.05 s. The successor can start only once its predecessor has ended, and no longer found
a warm process. Invoking it beyond `--slots` would not help where the platform's limit is the same
number. Leaving every dedicated process warm would put thousands in the way of the next job. So the
leader asks for it only at a hand-off with no slot free, when the next invocation follows at once.
The process names its job when it dials, and exits if it is dismissed.

## A new JVM in the old sandbox

The exit was chosen on a platform whose cold start was free. With cold starts of 1 to 8 s, a burst of small
Java jobs spent most of its slots' time starting, since every slot that moved between jobs paid for one.

| Option | |
|---|---|
| Invoke ahead of demand, and keep fresh workers idle | In a burst every slot is taken, so a spare only moves the wait to another job. Not built |
| A parent or a shell loop that starts each JVM | The platform's signals and caps reach only its own child, and a parent JVM doubles the memory |
| **`execve` of the worker's own command line** | Chosen. Threads, memory and native libraries end as at an exit, and descriptors are marked to close |

It is done only for as many workers as tasks wait. Otherwise a job of 3,000 workers would end in 3,000 billed
starts. The setting that kills a worker with its host belongs to the first thread, and `execve` from another
thread loses it, so it is set again.

`bench night --slots 60 --minutes 2 --crash-at 18s --seed 1`, with its cold start changed to `1s-8s`. One run
each on a shared machine, and other changes lie between the two. Asking retiring workers to restart as well
gave much the same: 2.2 and 4.0 s, 92% and 154 s.

| | Exit | `execve` |
|---|---|---|
| Small jobs, median and p95, s | 3.0, 8.2 | 2.4, 4.9 |
| Their p95 in the burst, with the leader's death, s | 8.7 | 5.4 |
| Slots busy while work waits | 79% | 91% |
| Seconds to the last manifest | 170 | 148 |
| Billed seconds | 8,456 | 7,638 |

That gain is an upper bound. The stand-in then ended an invocation at its reply, and let the next one wait in the
restarting sandbox. Lambda ends it when the runtime asks for the next, so the restart is billed and a call that follows at once
starts cold. The stand-in now holds and bills the sandbox too. It replies before the sandbox is free only with `earlyReplies`, which the
`aws` profile sets, since whether a call is warm then depends on a race. The table has not been measured again.

Lambda also refuses `PR_SET_CHILD_SUBREAPER`, so an orphan of job code was no descendant, and outlived the restart. Looking for
any other process of the same user would find Lambda's own and its extensions, and never restart. So the worker notes the
processes that exist before it loads a job's code, and does not restart beside any other.
