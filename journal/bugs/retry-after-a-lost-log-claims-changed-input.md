# After a lost log, a retry said that an unchanged table had changed

**Found by** a tester of recovery, a model.

**Cause.** A retry compares a hash of its input, which has each table's version. `accept-loss` renumbers all versions, so that no plan from a lost history can count.

**Fix.** From level 7, a second hash has each table's head in place of its number, and either may show that nothing has changed. Changing the first hash would have refused the retry of every stored key.

**Test.** `LostHistoryTest.aRetryAfterALostLogKnowsWhetherItsTableHasChanged`.

**What is left.** A job from before level 7 has only the first hash, and still needs `--on-change keep`.
