# After a better backup was accepted, a key was spent although its rows were gone

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** The whole cluster went back to a backup, and a day was loaded under a key. A newer backup of the
bucket was then accepted. The day was gone, but its job still showed as succeeded, and sending it again reported a
repeat.

**Cause.** The rebuild kept every commit of the log whose number was at or below its starting summary. Two histories
number their commits alike.

**Fix.** The rebuild [follows the chain](../commits-by-their-chain.md) back from its last commit, and keeps a job's
commit only if that very commit is on it.

**Test.** `RestoresTest.aKeyOfAnotherHistoryIsNotSpentThoughABetterBackupHasItsNumber`.

**Cost.** One more listing of the copies, which were all read already.
