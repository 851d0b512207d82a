# Tasks that do nothing, on 16 workers

Engines are often compared by how many empty tasks 16 warm workers get through. Ray does 6,300 to
9,200 a second with nothing durable. Mayfly does about 6,100, each synced on two of three members,
and so misses the aim of beating it.

## What limits it

Not the leader: with 18,000 workers it commits over 40,000 a second. A worker holds one lease, and
gets the next with the answer to its commit, so the rate is 16 divided by the round trip. That is
2.6 ms, of which the log takes 1.4 ms.

## Tried

The guess was that four entries in flight, of two or three tasks each, queued behind each other, and
that fewer and larger ones would be faster. On a quiet 32-core machine, with the median of five jobs
of 15,000 tasks after three to warm up:

| Entries in flight | Entries in the last job | ms an entry | Tasks a second |
|---|---|---|---|
| 1 | 1,891 | 1.05 | 5,967 |
| 2 | 3,411 | 1.19 | 6,360 |
| 4 | 5,495 | 1.45 | 6,101 |

What an entry gains, a task loses in waiting for its turn. The differences are within the spread of
the runs, so it stays at four.

## Not built

- **Starting the next task on a hint,** before its grant is durable. Its commit would still have to
  wait for its token, so there would still be one commit a round trip.
- **Several leases for each worker.** This would remove the limit. But one lease a worker is assumed
  by the log's rules, by placement, by hand-offs and by the simulator's invariants, and queued leases
  would have to be taken back for fairness and from stragglers. The gain for a real task of 36 s is
  under one part in ten thousand.
- **Answering before the log has the commit.** That gives up a promise.
