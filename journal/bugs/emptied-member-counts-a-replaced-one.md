# One of three schedulers that had lost its disk made a second majority with a replaced one

**Found by** the tester of the operator's tools, a model, after a reader had suspected it.

**How it showed.** `c` was replaced. `b` restarted on an empty disk with its old `--member` list, and the old `c` woke. Those two acknowledged a job, which `a` and the new `c` then overwrote.

**Cause.** `AddressBook.missed` and `checkMoves` applied only among five. Among three, both others are told of a replacement, but nothing allowed for one of them forgetting it.

**Fix.** Both apply to any cluster, so `b` stays gated and says why. Letting `b` take `a`'s word would have spared the operator a step, but an old disk of `a` could then undo an address that
the operator has since changed in the settings.

**Test.** `TwoMajoritiesTest.oneOfThreeThatHasForgottenAReplacementMakesNoMajorityWithTheOldMember`, which failed without the fix.

**Cost.** Such a member waits until `member replace` is repeated, or it is restarted with the new address.
