# An override during growth, or a replacement that two missed, could make two leaders

**Found by** a tester, which was a model, on real members. It found the replacement by reading.

**How.** One of three members has stored the list of five, and is cut off before the other two do. An operator overrides its wait, and that of both new members. Those three elect a leader,
while the other two are still a majority of three. Both leaders served reads, and the new one had 1 of 6 acknowledged entries.

**Cause.** An override is safe only on current disks, and a new member's empty disk is not one. Nothing checked that. An override that could not take effect
also stayed in force, until some later state of the cluster allowed it.

**Fix.** A member notes in its folder when it first catches up as one of five, and is not overridden before. That first floor needs all four answers, or three
members that had such a floor, so the note proves that the three have ended. An expiry was considered for the standing override, and then the standing was
dropped instead: one round of questions grants or refuses it, and the operator hears which. An override also never leaves out a member that is running and refuses.

Among three, an empty member may still be overridden, as in 0.4.0. The one that is left out is no majority.

**Replacements.** If only A and B knew of E's replacement, they made a majority with the new E, and C and D made one with the old E. The new member now counts
only the answers of those that know of it, so at most one is left for the old one. A member whose disk has forgotten a move could make that two again, so it takes no floor
until it is told. If a single member knows and is silent, the new E can't tell that it is a replacement. But the others answer a member with no log only if it
[answers at the address that they have for it](../who-holds-a-members-address.md), so it gets no floor. `aReplacementThatOnlyASilentMemberKnowsOfTakesNoPart` shows that.

**Tests.** `TwoMajoritiesTest`, and `FiveMembersTest.anOverrideNeedsThreeMembersAndIsNotKeptForLater`. The Spin model has neither action.
