# A log from before the upgrade was restored, and an append was then applied twice

**Found by** a tester of the operator's tools, a model.

**How it showed.** The backup of the log was from 0.3.0 and had an unfinished job, so the new version declined to start and sent the operator back to 0.3.0, which asked for `accept-loss`.
After the second upgrade there was no loss to accept. The repeat of an append that the new version had made exited 0, and doubled its rows.

**Cause.** 0.3.0 makes the markers agree without reading receipts, and those were read only while a loss was accepted.

**Fix.** This version confirms a marker before it writes its first receipt. So a receipt beside a log for which only an earlier version has vouched shows a lost history, and the cluster asks for `accept-loss` again.

**Test.** `RetriedAppendTest.anAppendIsRecalledThoughAnEarlierVersionAcceptedTheLossOfItsLog`.

**Cost.** Until the first marker after an upgrade, each look at the bucket makes one more listing. An append that is repeated while 0.3.0 runs is still applied twice.
