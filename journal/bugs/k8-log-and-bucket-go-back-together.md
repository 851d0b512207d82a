# A log and a bucket that go back together are not noticed

This lies [beyond any engine](../what-no-engine-can-see.md), and the promises rest on its not happening. An earlier check by a model found it (K8), and the tester of histories gave it a trigger.

**How it shows.** Every scheduler's folder and the store's are restored from one moment. The cluster goes on, and a job that it had
acknowledged since then gets 404.

**Why it has no fix.** Every byte that the cluster stores is then as it was at that moment, so it is the same as a cluster that was
stopped then and is started late. Only a third place could tell the two apart. A client's memory was weighed, but a workflow's
tasks start on fresh machines, and a new client would still get the old answers. A bucket that was restored object by object is
[noticed](../accepting-a-loss.md#copies), since its times are new.

**What was fixed of K8.** After a loss is accepted, [its lost jobs have failed](retry-key-skips-a-lost-job.md).

**Test,** expected to fail: `ChangedDiskTest.aLogAndABucketThatGoBackTogetherAreNoticed`.
