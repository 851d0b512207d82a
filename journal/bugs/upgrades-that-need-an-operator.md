# Three cases in which an upgrade needs an operator (L83, L93)

**Found by** the authors of earlier releases. None loses data, and the manual names the remedy for each. They are open.

**A history of 0.4.0 that takes over 32 MiB when it is compressed is refused.** No fix keeps the promises. The upgraded cluster begins at level 5, so that it can go back, and 0.5.0 reads that state only from one entry of that size.
Parts, or an object in the bucket, would be a format that it can't replay. To leave out jobs or their text would lose what users stored, which the remedy leaves to the operator.

**After going back, a job of the new level waits until its deadline.** The leader that lets it wait is 0.5.0's, which no later release can change.

**The reservation of an old command that was killed holds up the raise for 30 minutes.** A raise that passes over reservations was built. It went through, but the submit of a live command, which had been uploading for a minute, was then refused.
The log shows the same for both, since a command says nothing between its reservation and its submit. So that was not kept. The refusal names the job, and `cancel` frees it.

**Tests,** expected to fail: `EarlierLogTest.aHistoryOfAnySizeIsUpgraded` and `LevelTest.theReservationOfAKilledCommandDoesNotHoldUpTheRaise`.
