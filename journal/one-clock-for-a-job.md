# One clock for a job

## Problem

Deadlines and costs subtract the times in records, and each leader stamped its own. In a stress test, a new leader whose clock was
10 minutes ahead failed a job of 8 s for its deadline, and charged it 30,348 worker-seconds instead of about 400.

## Options

| Option | Why not, or why |
|---|---|
| Go on from the last record's time | After an outage the cluster's time would lag by its length, for as long as any job ran |
| Take the offset from entries as they are applied | A replay, or catching up, looks like a clock that is behind |
| **Followers ask the leader for its time every second** | Chosen. A difference of under 1 s is ignored |

A leader returns to its machine's time once it has no jobs.

## A member that has just started

That left out a member that restarts and leads before it has followed, which is the usual case when all restart, or when the leader is back within an election.
`SkewedClocksTest` showed it on real members: with a machine two days ahead, a job of 2 s was billed for 172,802.

| Option | Why not, or why |
|---|---|
| Log each change of leader, and move every job's times by the gap | It needs no clock to agree, but a quiet log has gaps of its own, in which workers are paid. It also needs a new record |
| The median of the members' machines | It jumps if the last leader was the one that was wrong |
| **Ask the others before opening the log, and otherwise use the offset of the last run** | Chosen. The first covers a clock that changed in a reboot, and the second a restart of all |

Two more gaps were found by reading. An answer that took over 500 ms was ignored, so a busy follower might never align; now it counts if it shows a larger error than it can have.
And when an operator put a skewed leader's clock right, as `doctor` advises, the offset stayed, and the cluster's time jumped by the skew. A step now changes the offset.

In one run on real processes, libfaketime put two of three schedulers 10 minutes ahead. A job of 40 s, with a deadline of 8 minutes, passed to one of them and then through a restart of all three.
It succeeded in 41.2 s and was billed for 82 GB-seconds on its 2 GB worker. `doctor` named the skew.

## A leader whose machine is wrong

Storage and the platform refused the signatures of such a leader, and with no jobs it returned to its machine's time.

| Option | Why not, or why |
|---|---|
| Sign by the jobs' clock | It holds a step forward back while jobs run. After a machine's sleep the store would refuse it, so that those jobs never ended |
| Give way when the store refuses the time | Nobody would lead if the store's clock were the wrong one, and a leader that is ten minutes wrong would stay |
| Take the store's time, as AWS's libraries do | One wrong clock, the store's, would then move every wait and deadline |
| The median of the members' machines | Two wrong followers would stop a leader that is right, and with one member down nobody could decide |
| That median, with one more vote for the store, for every purpose | Built first. A machine that runs both a scheduler and the store [voted twice](bugs/wrong-machine-with-the-store-misdates-commits.md), and misdated commits |
| **The store votes only on the time of signatures** | Chosen. A tie outvotes nobody |

The jobs' clock now rests on the members' median, which is also [the time of commits](the-time-of-a-commit.md). Clients still sign by their own clocks, since the wait after an unanswered delete relies on the store to refuse a wrong one.

## Still open

- A single scheduler whose clock is over 15 minutes wrong is refused by the store, and its jobs wait.
- After an outage of all, one wrong clock is [outvoted](bugs/l77-first-clock-after-an-outage-fails-jobs.md). If most have changed, or there is a single scheduler, that can't be told from a long outage.
- A follower learns of a change within about a second, so a clock that steps in the second before it takes over is believed.
