# An emptied disk blocked the repeat of `member grow`

**Found by** a model that read the code.

**Cause.** After a growth that was cut short, a member with an empty folder starts as one of five, and waits for the others to grow. The command waited for it before it restarted them.

**Fix.** It no longer waits once one of the three is one of five.

**Test.** `GrownClusterTest.aGrowthThatWasCutShortIsRepeatedAfterTheLossOfADisk`.
