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

Reads were first left out of that, on the wrong guess that the next append would find the new machine. A leader that can't reach it never does, and the old machine went on confirming
its reads. They now count in rounds too.

## What it rests on

The address must lead every member to the new machine. A scheduler caches a host name for one second, where the JDK's default is 30, but a resolver may keep it longer.
