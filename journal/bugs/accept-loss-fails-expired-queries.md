# `accept-loss` failed old queries whose results had only expired

**Found by.** The tester of the operator's tools, a model that wrote none of the code.

**How it showed.** After a restore, a query that had succeeded showed as failed, with a lost result.

**Cause.** An expiry leaves no tombstone, so its path looked like one that had lost its output.

**Fix.** An acceptance leaves a query's path alone if it is empty and the log has no job there that is not pruned.

**Test.** `RestoresTest.aQueryWhoseResultHadExpiredStaysSucceeded`.

**Cost.** None.
