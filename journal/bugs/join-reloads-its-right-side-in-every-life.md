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

The link's speed is the operator's `--link-mbit`. If that is far too high, the job can still fail as before.

At first each join took a third of a life, so four in one stage failed in the same way. The joins of a stage now share that third.

**Test.** `SlowJoinTest`, with one join and with four.

**Cost.** Such a join spills its left rows and reads them once for each chunk. With Lambda's lives and links the limit is 15 GB for a stage, so memory comes first.
Tiny joins get the same share as large ones. A tester, also a model, saw one large join beside ten lookups take 53 s in place of 24 s, at 8 Mbit/s with lives of 30 s.
