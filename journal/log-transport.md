# The log's own transport under Ratis

## Problem

The log's port has to authenticate with the cluster secret, the vote floor has to cover a
candidate's vote for itself, and a follower whose log went backwards has to be refilled. The plan
was Ratis's gRPC transport with a server interceptor and a second port for status. Reading the
3.3.0 source showed four obstacles:

- It has a hook for incoming calls only. Nothing can add credentials to outgoing ones, and a
  candidate's vote for itself can be checked only by having the voter call back.
- A busy port ends the process through `ExitUtils.terminate`.
- A follower's match index only rises, and after an `INCONSISTENCY` reply the leader goes back to
  match + 1. On an idle cluster it never resends.
- `AwaitForSignal` drops a signal that arrives just before the wait.

## Options

1. gRPC with mutual TLS from keys derived from the secret, a status port, and a leadership transfer
   whenever a follower is stuck. Not built: it makes TLS compulsory and costs an election for each
   refill.
2. Ratis's public `RpcType` and `LogAppender` extension points, over blocking sockets. There are
   only two peers, so threads are cheap. Built.

Elections, the log, commit and snapshot installation remain Ratis's. With Ratis's rule for the next
index put back in a scratch copy, `OldDiskTest.aRolledBackFollowerIsRefilledOnAnIdleCluster` timed
out after 30 s.

Raft's configuration holds names only, and addresses live beside it. Moving a member is then not a
reconfiguration, so it works without a quorum, which is when operators need it.

## Measured

Three processes on loopback, on a busy 32-core machine (load 10 to 20), 1,000
bytes an entry, one run:

| | |
|---|---|
| One commit at a time, third round of 5,000 | median 1.1 ms, p99 2.9 ms |
| 256 in flight | 8,800 to 9,900 entries/s, so callers should put many records in an entry |
| Read barrier | 0.2 ms |
| An emptied member, from launch to a restored 50 MB snapshot, under load | 2.0 s, no election |

Submitting straight to Ratis's division, to save a thread hand-off, gave a median of 1.0 ms but only
6,800 entries/s. It was dropped.

## Ratis's linearizable read is not

`ReadIndexHeartbeats` skips the quorum check if the commit index has been confirmed once before. A
deposed leader's commit index stands still, so it keeps answering. With `readBarrier` switched to
`Read.Option.LINEARIZABLE` in a scratch copy, the deposed leader in `PartitionTest` passed the
barrier after its successor had committed five entries. The barrier therefore asks the other members
for their term itself. Appending an empty entry would also be right, but would sync a disk for every
status poll.
