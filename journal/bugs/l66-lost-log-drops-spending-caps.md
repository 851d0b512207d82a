# After a lost log, every spending cap was gone

**Found by.** The tester of recorded bugs, a model that wrote none of the code.

**How it showed.** An analyst with a cap of $0 could run queries after `accept-loss`, which said nothing of caps.

**Cause.** Only the log held them.

**Fix.** From level 6 the leader keeps a copy in the bucket, named after a marker. An acceptance restores it if the log
never reached that marker, and prints each cap that it gives up.

**Test.** `RestoresTest.theLatestCapsOutliveTheLogOrTheBucket`.

**Cost.** A marker and one object for each change of a cap, and for each new leader. The copy follows the answer by a
moment.
