# After a restore by `aws s3 sync`, kept jobs ran again, and an old day replaced a newer

**Found by** a tester of the operator's tools, a model.

**How it showed.** The bucket was restored with every byte the same, and the night's commands were repeated. Day 1, whose input `put` had stored, ran again.
Day 2, whose input came from the AWS CLI, returned its job. So their shared output went back to day 1. A task without `--replace` was refused for good.

**Cause.** A job's input was known by its ETags. Those depend on how a file was uploaded, so a copy changes them.

**Fix.** A retried job also logs a hash of its files' names and sizes, and the time of the newest. `accept-loss` sees that the bucket is a copy from a result's file
that was stored after its seal, which needs no log, and logs when the copy was accepted. Input with the same names and sizes, all from before then, is unchanged.
The hash of ETags is computed as before, so keys of 0.3.0 work as they did. Those jobs have no second hash, so after a copy their keys are refused if the ETags differ.

| Other option | |
|---|---|
| Always compare names and sizes | A correction of one digit would be missed with no fault |
| Do so after any accepted loss | The same, after a loss of the log alone |
| Hash the contents | The client would read 40 TB to plan a job |
| Keep a checksum in an object's metadata | A backup in a folder drops it, and other tools' files have none |
| Refuse whenever only the ETags differ | Every retry after a sound restore would fail |
| Know a copy by its marker's time | A lost log does not have that time |

**Test.** `CopiedBucketTest`.

**Cost.** A retried job lists each file that a location names by itself. Its reservation has about 80 more bytes.
A store whose clock is over a second ahead of the leader's makes any accepted loss count as a copy.

**What is left.** A file that was rewritten at the same size, after its job ran and before the copy was accepted, counts as unchanged. The copy has erased the ETag and the time,
which were all that told it apart. The test marks this. A Java job with no `source` is known by its plan, which holds ETags, so it still runs again.
