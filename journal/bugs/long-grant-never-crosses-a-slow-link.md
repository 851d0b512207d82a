# A task with a long checkpoint was never resumed over a slow link

**Found by** a tester of the core, a model. The fix for [long messages](../long-messages.md) had made it possible.

**How it showed.** After a worker was killed, a grant of 11 MB on a link of 24 Mbit/s was sent again without end, and its lease never ended.

**Cause.** The [fix for the other direction](long-checkpoint-never-crosses-a-slow-link.md) left this one out. Answers to heartbeats queue behind the grant, so
the worker hung up. The leader also repeats a grant that three heartbeats have not shown.

**Fix.** Each part of a message counts as hearing from the leader. Heartbeats say that a message is arriving, and the leader then repeats nothing.

**Test.** `DialTest.staysWhileALongMessageKeepsArrivingAndSaysSo` and `LeaseTest.grantThatIsStillArrivingIsNotSentAgain`. The script's job succeeds.

**Cost.** One field in the heartbeat.
