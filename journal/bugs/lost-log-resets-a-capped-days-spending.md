# `accept-loss` did not say that a lost log resets a capped day's spending

**Found by** a tester of restores, a model that wrote none of the code.

**How it showed.** After a lost log the caps were back, but nothing had been spent, so each could be spent again. `accept-loss` said so only if there was no cap.

**Cause.** The line was printed only where the bucket had no copy of the caps.

**Fix.** It is printed for every new log, and the manual says that the day's count goes back with the log. To copy the count to the bucket would take a write for each bill.

**Test.** `RestoresTest.aLostLogSaysThatACapCanBeSpentAgain`.

**Cost.** None.
