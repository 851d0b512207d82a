# Overlapping sends of one key were all told that they were repeats

**Found by.** The table checker, which a model wrote that wrote none of the code.

**How it showed.** A keyed `MERGE` committed once, and each of its three sends was reported as a repeat.

**Cause.** The checker's record was not at hand, but this gives the same result. One copy of a send's first request joins another
send's job, which then meets a conflict. A late copy starts a job of its own, which commits. The client follows the first copy.

**Fix.** Before a gateway reports a repeat, it looks whether the commit is that of the send's own submit key.

**Test.** `GatewayOutcomeTest.aSendThatHasJoinedIsNoRepeatIfALateCopyOfItDidTheWork`. It was seen to fail without the fix.
In a later run on two gateways, four sends of each of 53 keyed `MERGE`s overlapped while rivals caused 174 conflicts. Each time exactly one was told that it was no repeat.

**Cost.** One or two more requests for a repeat that had followed a job.

Seed 9403 of the table checker then seemed to swap two sends' reports. That had [another cause](untrusted-users-next-try-is-unchecked.md).
