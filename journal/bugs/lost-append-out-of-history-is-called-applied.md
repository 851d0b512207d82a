# A lost append was called applied once its job had left the history

**Found by** a tester of the operator's tools, a model.

**How it showed.** The bucket went back to before an append whose job had left the history. After `accept-loss`, its retry said "has already
appended", and the total lacked its rows.

**Cause.** The survey covered only the paths of jobs in the history, while the log remembers results for longer.

**Fix.** It covers every path at which the log remembers a result.

**Test.** `ChangedDiskTest.lostAppendsThatHaveLeftTheHistoryRunAgain`.

**Cost.** `accept-loss` lists up to 100,000 more paths.
