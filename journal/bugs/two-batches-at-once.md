# A deposed leader's entry could replace an acknowledged one

**Found by** a model that checked the promises under faults. No client saw anything wrong, but a member that had just restarted logged Ratis's `Already running a method`.

**Cause.** We had assumed that a follower gets one batch at a time. That holds for one connection. A second leader, or a leader that has hung up and called again, brings a second thread.
Ratis checks a batch's term and previous entry under its lock, and appends it after letting go. Its guard throws only if the two appends overlap.

So a batch that stalls between the two steps is stored after whatever has happened meanwhile. It can cut off entries that the member has acknowledged to a later leader.
By reading, it can also be acknowledged after the member has voted for a candidate that lacks it. Either could lose a commit. 0.4.0 has the same code.

| Trial | Result |
|---|---|
| Both leaders' batches are released at once, 2,000 times | Always right. The gap is a few instructions wide, which is why no run with random faults lost anything |
| The old leader's thread is held for 1.5 s in the gap | **Lost.** The member acknowledged the entry of term 2, and its log ended with the one of term 1 |
| The same with the fix | The log ends with the entry of term 2 |

| Option | |
|---|---|
| Turn on Ratis's chaining of appends | A batch joins the chain outside the lock too, so the gap stays |
| Check the term again before answering | The old leader would not count the entry, but the later one's would still be gone |
| One lock for every call | A heartbeat would wait for the disk, and a slow disk would cause elections |
| **One lock for batches, votes, snapshots and standing for election** | Chosen. A heartbeat names no entry, so it needs none |

**The price.** A candidate that is asked for its vote in a later term holds the lock until its own election has ended. With one silent member, a second reader measured 624 to 960 ms for the next call,
against 10 to 28 ms without the lock. That could cost a round of a contested election. By reading, it found no deadlock and no other path through the gap.

**Tests.** `PeerRequestsTest.aNewLeadersEntryWaitsForOneThatIsBeingStored` and `aVoteWaitsForAnEntryThatIsBeingStored` fail without the fix. They hold the batch a little later than the gap,
and require the other call to wait. `anEntryThatWasCheckedEarlierDoesNotReplaceAnAcknowledgedOne` holds it in the gap itself, by reflection. Without the lock, its log ends with the entry of term 1. The simulator has a Raft of its own, so it could not have found this.
