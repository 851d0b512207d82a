# Who holds a member's address

A member was known by its name and the address that it claimed. A machine that was [replaced under its own host name](bugs/replacement-under-the-same-name-has-two-votes.md) claims
the same as its successor, so one name had two votes.

| Option | Verdict |
|---|---|
| Refuse a replacement that keeps the address | The manual offers it, and a new machine at the old address needs no `member replace` at all |
| Number the replacements in the handshake | It misses that second case too |
| Each run has an id, and a newly seen run supersedes the earlier ones | A member that restarts after the replacement would take the waking machine for the newer run |
| A caller counts only if it also answers at the member's address | Built first. `VoteFloorTest` failed, since a restarted member got no floor across a link that works in one direction |
| **The same, but a member that has a log is told its floor if nobody answers there** | Chosen. Whoever tells it stops counting the earlier run, until that answers at the address again |

The id follows the handshake's nonce, which 0.5.0 takes at any length. All runs of 0.5.0 have the empty id, so two of those are not told apart.

Checking callers was not enough. A leader keeps its connection to the old machine, so a link is dialled again once another run has answered. Among five, the leader may be the one
member that the new machine did not reach. It sees a new mark from one of the others before it can commit, and each new round now dials afresh.

## What it rests on

The address must lead every member to the new machine. A scheduler caches a host name for one second, where the JDK's default is 30, but a resolver may keep it longer.

One case is left, by reading. Among five, a deposed leader that neither the new machine nor the new leader reaches can have a read confirmed by the old machine, over an open connection,
and by one follower that has not heard of the new leader. That lasts until its next append to that follower, which is due every 100 ms. It can commit nothing.
