# Leases age on a listening clock

## Problem

A lease must end when its worker is gone, and must not end because the scheduler was slow. Kafka
(kafka#17502) and Ray (ray#16945) both lost healthy members when their own loop stalled: the
heartbeats were in a queue while the deadline passed.

## Options

| Option | Trouble |
|---|---|
| Wall-clock deadlines, with contact stamped on the network thread | Covers a slow loop. A paused process has no network thread either, so it wakes and ends every lease |
| The same, plus a pause detector that extends all deadlines | Two mechanisms, and a race between the detector and the expiry scan |
| A clock that only ticks advance, by at most 250 ms each, with ticks in the same queue as heartbeats | Leases last longer than their term when the scheduler is overloaded |

## Choice

The third. A tick is handled after every heartbeat that arrived before it, and the driver never
queues a second tick, so a backlog, a pause and a long snapshot are all the same case: one tick that
counts for 250 ms. The core needs no timestamps from other threads, which also keeps it simple to
simulate. Queue order does the work of noting each contact's time on the network
thread. The network thread still acknowledges heartbeats, so that workers do not redial a leader
whose loop is merely busy.

Its cost is the right one: an overloaded scheduler is slow to reissue work, which adds no load.

A stalled disk is a separate case, since the loop runs on. Heartbeats are not logged, so leases
live, but a worker that waits for a commit shows no progress. The stuck check therefore skips an
attempt while one of its commits is in the log's queue.

## Resets

A lone reset gets 1.5 s to redial. Each other holder that is away at the same time adds 250 ms, up to the whole
term, because a crowd of resets points at the network rather than at the workers. A death that the
platform reports gets nothing, unless the invocation ran twice: the report does not say which run
it is about.

A crowd was at first a run of resets under 100 ms apart. On a starved machine, one cut of 45 workers
reached the leader as a trickle. The first nine each counted as alone, and lost their leases a moment
before they redialled. Counting who is away needs no such gap, and less code.
