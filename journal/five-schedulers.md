# Five schedulers, and growing to five

## Problem

With one of three schedulers dead, a restart of another stopped the cluster, since its [vote floor](vote-floor.md) needs both
other answers. Among five, three answers meet every majority, but only every majority that is complete. B acknowledges an entry to A,
loses its disk, and takes its floor from C, D and E. Then C acknowledges, A commits, and B, D and E elect a leader without the entry. Votes go the same way.

## Replies that were forgotten

| Option | |
|---|---|
| Wait for all four | It is the same stop as with three |
| A rising number for each start, which others store and pass on | A member with no disk must first learn its last number, so a start needs two rounds, and a rule for starts that were cut short. Not built |
| Ask the earlier followers again before each commit | No state, but a round trip for every commit. Not built |
| A random mark that a member changes when it answers a start | Built. Nothing is stored or ordered, and only a start costs a round trip |

A mark does not say who started, so the counter drops everything, replies under way included. Ratis can lower a follower's match index, under
the lock with which it commits. It can't take a vote back, so `Ballot` holds votes until a majority agrees within one round. Three members ignore marks.

## Whose answers count

If any three answers did, five would survive only one bad disk: two emptied members would vouch for each other while the only
holder of an entry is silent. So the three must have caught up, or all four must answer. The price is that with one
dead, two that restart together wait for an operator. Lost time was preferred to a lost job.

## Growing

Ratis's own change of members was the plan, and was dropped after reading its source:

- A new leader's first entry holds only the new half of a joint configuration, so adding two at once looked unsafe. That was not tested.
- A configuration lives in the log, so it goes back with a disk, and an empty disk has only its settings. The floor would need rules for three, four, five and the steps between.
- A snapshot comes with the leader's current configuration, which had already been taken out for a race on its file.

Instead, members of three and of five refuse each other, and each turns from one to the other by itself. No new rule was
needed: nobody among five has caught up at first, so the first floor needs all four answers, and by then the three have ended. The entries in
which Ratis lists the members are rewritten before it starts. The cost is a pause like that of restarting all members.

Addresses stay in the settings, so the three are restarted in turn first. Workers, clients and gateways needed no change: any three of five include one of
the first three, which sends them to the leader.

## The model

`members.pml` was written before the code. The first version caught the trap, but its search of the design ran out of 4 GB at 13 million states. It ends since a
reply under way is taken as counted, like members are taken in order, and states that can fail no assertion are dropped.

| Search | States | Errors |
|---|---|---|
| Five members and two bad disks | 3.5 million | None |
| The same with `SLOW_ANSWER` | 12.0 million | None |
| `GROW`, with one bad disk | 56,000 | None |
| The same with `SLOW_ANSWER` | 632,000 | None |
| `GROW` with `EVERY_CANDIDATE` | 32.3 million | None |
| `GROW` with both | Out of memory at 41.5 million | None so far |

`check` runs the first and the third, and nine variants that must fail. The model has two elections with one entry each, and
leaves out snapshots, reads, replacements, overrides, two histories and the lowering of a floor.

`ForgottenReplyTest` stages the trap on real members. With marks ignored, the leader committed and the candidate counted both votes.

Random faults on five real members found [an older bug](bugs/overruled-entries-are-sent.md), in the snapshots that the model leaves out.

Two later models of three members cover some of that. Neither design had an error, and each bug that had been found on real members fails as a variant.

| Model | Covers | States |
|---|---|---|
| `snapshots.pml` | A deposed leader's tail beside a snapshot, with two bad disks in turn | 1.2 million |
| `replacements.pml` | A replacement at the same address beside its old machine, reads and overrides | 277,000 |

The first version of `snapshots.pml` had 30 million states, and yet missed the bug in votes, which needs a tail that is longer than a snapshot of two entries. A full log now stands for such a tail.
No model has these among five members, two histories, or the lowering of a floor.
