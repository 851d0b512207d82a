# The simulator misjudged four rare runs

**Found by.** A campaign of 25,000 seeds at commit be693c07. Each of these seeds passes when the mended simulator runs on that commit's product.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 62010381, 62016368 | `LOSS_IS_NOTICED`: a stamp still stood | The losses after a run took the log once, and the bucket anew each time. The cluster wrote a marker between, so `WrongDisk` began with an old log. The leader rightly refused it before the stamp was taken | Both are taken at one moment. No check changed |
| 62009120 | `HEALTHY_LEASES_LAST` | A client cancelled its job just after an upgrade's restart. The leader first ends the leases of workers that have not dialled it, so as not to bill an outage. The check knew only leases that the cancel itself ends | A lease may end as `JOB_ENDED` if its job's cancel came to a leader that its worker had not dialled |
| 62014286 | `NOTHING_THROWS`: an old member met level 6 | All members crashed before the first marker was intended. The next leader was of the new release, and [took the cluster for new](../the-first-level-of-a-cluster.md). The simulator means the old release to found the cluster, but took that for done at the first level | Members are of the old release until a marker is intended |

The last is also a limit of the product. If a cluster's schedulers are of two releases before it has ever reached its bucket, a leader of the newer one raises the level, and the older ones stop and ask to be upgraded.
The simulator left out new clusters of two releases before, and now leaves out this moment too, which a second reader judged weaker.
The limit is open, and `FirstLevelTest.anOlderClusterThatNeverReachedItsBucketKeepsItsLevel` shows it, marked as expected to fail.

A second reader, a model, found that a lease was excused for running out of time after any long step. Now that step must also end in the last tenth of the worker's life. Seed 1061003674, which needed the excuse, still passes.

**Cost.** None to the product.
