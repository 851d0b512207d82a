# After going back to 0.5.0, a roll-back into a group left keys spent without their rows

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** 0.6.0 committed inserts together at level 5. 0.5.0 rolled back to one of their snapshots, and reported the
undone inserts as repeats.

**Cause.** Each snapshot of a group stated the group's version, and 0.5.0 keeps every key of the version that it goes back to.

**Fix.** All but the last snapshot state the version before, and 0.6.0 adds one as it reads them. Forming no groups before level 6
would have slowed every busy table until the raise.

**Test.** `OffersTest.oneHeadTakesEveryOfferThatStillSuitsTheTable`.

**Cost.** After such a roll-back 0.5.0 refuses all the group's keys, as 0.6.0 does at level 5.
