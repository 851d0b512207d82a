# An override during growth can make two leaders

This is **open**. A tester, which was a model, showed it on real members.

**How.** One of three members has stored the list of five, and is cut off before the other two do. An operator overrides its wait, and that of both new members. Those three elect a leader,
while the other two are still a majority of three. Both leaders served reads, and the new one had 1 of 6 acknowledged entries.

**Cause.** An override is safe only on current disks, and a new member's empty disk is not one. Nothing checks that, and an operator would not think of it.

**What could mend it.** Refuse an override on a member that has never caught up. An override should also expire.

By reading, a replacement that two of five members miss allows two majorities too, if the old member is still running.
