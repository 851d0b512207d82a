# A half-copied bucket is trusted if its tool keeps the objects' times

This lies [beyond any engine](../what-no-engine-can-see.md), and the promises rest on its not happening. It is what remains of [bucket-is-trusted-halfway-through-a-restore](bucket-is-trusted-halfway-through-a-restore.md), which a model found.

**How it shows.** Replication between stores has copied the markers, with their times, and not yet some inputs or manifests. The cluster is given that bucket, and a query reads what is there.

**Why it has no fix.** Take the right bucket, and delete with another tool just the files that the copy lacks. Every answer of the store is then the same as the copy's, and the manual promises that other tools
may delete files. So a check that refuses the one refuses the other. These were weighed, and none was built.

| Option | |
|---|---|
| Compare with the log's results, or with the records of puts | It refuses every bucket with a rule that expires old days, and knows nothing of files that other tools stored |
| A second marker that sorts last | Replication copies in parallel, and tries failed objects again later |
| Remember the store's identity, or the bucket's time of creation | The latter needs the right to list all buckets, and neither changes when a bucket is refilled in place |

**Test,** expected to fail: `ChangedDiskTest.aHalfCopiedBucketIsNoticedThoughItsObjectsKeepTheirTimes`.
