# A query was answered from a backup that was half copied

**Found by** a tester of the operator's tools, a model.

**How it showed.** A backup was copied into a new bucket in the order of its keys. Before the last input had arrived, a query gave 14 for
1,014.

**Cause.** The markers had arrived, and nothing else was compared.

**Fix.** A marker [with a new time](../accepting-a-loss.md#copies) is a loss, until the operator accepts it.

**Test.** `ChangedDiskTest.aCopyOfTheBucketIsRefusedUntilTheOperatorSaysThatItIsComplete` and `aLateTryOfAMarkerDoesNotMakeTheBucketACopy`;
`RestoreTest.aBucketThatIsBeingCopiedBackIsRefusedUntilTheLossIsAccepted`; the simulator's `Rewind`; `losses.pml`.

**Cost.** Moving a bucket to another store needs `accept-loss` once. A marker that took several tries is followed by another.
