# After an upgrade from 0.5.0, a plain `up` still dropped the cluster's options

**Found by** the tester of the operator's tools, which is a model.

**Seen.** With one node dead, `up` was refused as "running with other options". After a reboot it started with the defaults, and so without the cost ceiling that had been set.

**Cause.** [The file that says that the options stand](plain-up-drops-options.md) was written only by this release's `up`, and an upgraded cluster was started by that of 0.5.0.

**Fix.** `upgrade` writes it too, if the cluster is running. It does so first, so an upgrade that is cut short has it as well.

**Test.** `UpAgainTest.soItDoesAfterTheUpgradeOfAClusterThatAnEarlierReleaseStarted`, which failed without the fix.

**Still open,** with no test. A cluster of 0.5.0 that has stopped before its upgrade has no such file either, and nothing in its folder tells a reboot from a `down`.

**Cost.** None.
