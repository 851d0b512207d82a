# After a restore by `aws s3 sync`, kept jobs ran again, and an old day replaced a newer

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** A key that has succeeded no longer runs again unasked, and is not returned once an input has changed. The retry is refused until it says `--on-change keep` or `rerun`. The test is `CopiedBucketTest.everyJobCanBeKeptAndNoneRunsAgainUnasked`.

## As it stood in 0.4.0

**Found by** a tester of the operator's tools, a model.

**How it showed.** The bucket was restored with every byte the same, and the night's commands were repeated. Day 1, whose input `put` had stored, ran again.
Day 2, whose input came from the AWS CLI, returned its job. So their shared output went back to day 1. A task without `--replace` was refused for good.

**Cause.** A job's input was known by its ETags. Those depend on how a file was uploaded, so a copy changes them.

**Fix.** The client works out the earlier ETags from the files' bytes. [The decision](../what-makes-two-inputs-the-same.md) has the options, a first fix by sizes and times, and the cost.
`accept-loss` sees that the bucket is a copy from a result's file that was stored after its seal, which needs no log.

A job of 0.3.0 has only a hash of its ETags, so after a copy it can't replace a later key's result if those differ. Nor can a Java job with no `source`, which is known by its plan, and a plan holds ETags.
Planning it again with other ETags was weighed, but those of the outputs that it read can't be worked out, so every such job would have to be planned twice.

**Test.** `CopiedBucketTest`; `FingerprintTest`.

**What is left.** After a move from a store that draws its ETags to one that does not, kept jobs look changed and run again. Only the first store could have said how it makes them, in a header that a listing lacks.
`FingerprintTest.aMismatchProvesNothingIfTheStoreDrawsItsEtags` marks this.
