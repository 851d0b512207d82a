# An `accept-loss` that was cut short named no lost commit, and left erased rows

**Found by** the tester of restores, a model that wrote none of the code.

**How it showed.** The command was ended while the leader worked, and its next run said only that there was no loss. If the leader died instead, the command printed no lost commit.

**Cause.** The command returned early if the log and the bucket agreed. The list lived only in the leader's memory, and a second try compared the bucket with a log that the first had changed.

**Fix.** From level 6 on, the list is stored in the bucket before the closing copy, and a later try or leader reads it. The command always asks for it, and always renews cancelled deletions.
A line now names the tables that its commit wrote. It leaves out the statement, whose text may hold the values that it erased.

**Test.** `BusyRestoresTest.theNextLeaderNamesWhatWasGivenUp`, which failed without the fix.

**Cost.** One object for each accepted loss that gave something up.
