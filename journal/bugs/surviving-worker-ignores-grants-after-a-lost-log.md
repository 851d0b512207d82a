# A worker that outlived the log ignored its next task

**Found by** a tester of the operator's tools, a model.

**How it showed.** With `--idle-timeout 60s`, an idle worker survived the loss of the log. After `accept-loss`, a query of one row showed "1 running" for nine minutes, until that worker's life ended.

**Cause.** Tokens start again with the log. A worker ignored a grant whose token was not above all that it had seen, and went on sending heartbeats, so the leader reminded it for ever.

**Fix.** An idle worker that gets such a grant says goodbye and ends, and the leader gives the task to another at no charge. On one connection a reminder always comes before the
lease's end, so only a deposed leader or a log that went back sends one to an idle worker.

Sending the highest token in the greeting was the other way. It would miss an old log that still shows the worker holding a lease that it has finished.

**Test.** `LeaseKeeperTest.anIdleWorkerThatIsGrantedAnOldTokenLeavesAndSaysSo`.
