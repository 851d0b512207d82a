# The vote floor

## Problem

Raft assumes that a disk keeps what it acknowledged. If A and B commit an entry, B is restored from
an older disk and A stops, then B and C elect a leader without it.

## Choice

At every start a member takes the highest term and last entry of the other two as its floor
(`VoteFloor`). The transport applies it to incoming votes, appends and snapshots, and to outgoing
requests for votes, which is how the candidate's own vote is covered. "Don't vote until caught up"
was not an option: it deadlocks when all three restart with unequal logs.

Three details came from reading Ratis, not from failures:

- A leader reports entries that it has not synced yet. If it crashes and loses them, a floor can be
  above every log that exists. So a member that is below its floor keeps asking, and a full round of
  answers may lower the floor's entry. The term stays, or asking during an election would chase it.
- Ratis ignores votes from members with an empty log. With the floor those votes are safe, and an
  override with one full and one empty member needs them, so replies leave the last entry out.
- A refusal carries the floor's term, so the refused candidate or leader catches up in one step.

## The tests can fail

`VoteFloorTest` commits ten entries on A and B only, rolls B back and stops A. Each change below was
made in a scratch copy.

| Taken out | B restarts after A stops | B gets its floor, then A stops |
|---|---|---|
| Nothing | passes | passes |
| The checks on votes and leaders | fails: A never holds its 20 acknowledged entries again | fails: C leads without them |
| Only the check on the member's own vote | fails: B leads without them | fails: B leads without them |

`PartitionTest` also isolates, restarts or empties a random member under pipelined appends, and checks
that each term applied a prefix of them. Seeds 2, 3 and 4 passed with 36 faults each.
