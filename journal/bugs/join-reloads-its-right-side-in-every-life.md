# A join saved no progress while it read its right side

**Found by** a tester of SQL, a model. It was repeated with a right side of 500,000 hashes, lives of 7 s and links of 24 Mbit/s. The job failed after 32 s, since its
task "took steps for 13 s at position 0 without moving or changing its state".

**Cause.** A checkpoint holds only where the join's current chunk starts, and the chunk was sized by memory alone. Each worker began to load it, and
died first.

**Fix.** `RightSide` also ends a chunk once it has fetched what the link carries in a third of a life. That query then succeeded, in about 40 s. Both limits are
in the checkpoint, so that every worker cuts in the same place.

| Option | Why not |
|---|---|
| Save the half-built table | Restoring it takes as long as fetching it |
| Halve the chunk after a life that did not finish it | Two early kills look the same, and each halving doubles the passes over the left rows |

The link's speed is the operator's `--link-mbit`. If that is far too high, or three such joins share a stage, the job can still fail as before.

**Test.** `SlowJoinTest`.

**Cost.** Such a join spills its left rows and reads them once for each chunk. With Lambda's lives and links the limit is 15 GB, so memory comes first.
