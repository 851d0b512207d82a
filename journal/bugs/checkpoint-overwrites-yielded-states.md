# A checkpoint overwrote states that a join was still reading

**Found by** a model, by reading. It was reproduced on the operator, and no wrong result of a query was seen.

**Cause.** A table of groups wrote its checkpoint through the batch in which it had just yielded partial states. In the refresh of a materialized view,
a join can keep that batch over several steps. It would then have gone on with other groups' states.

**Fix.** The checkpoint has a batch of its own, and `Operator.save` now states the rule.

**Test.** `FinalAggregationTest.aCheckpointLeavesTheStatesThatItHasYieldedAsTheyAre`.
