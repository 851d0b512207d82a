# `accept-loss` did not name the commit whose own copy was lost

**Found by** the tester of the later fixes, a model that wrote none of the code.

**How it showed.** The log and one commit's copy were lost. `--give-up-commits` gave up that insert and the next, and printed only the next.

**Cause.** The list went by the copies that existed and by the log's jobs.

**Fix.** `GivenUpCommits` also takes the commits that a later copy, a key's mark or a marker names.

**Test.** `RestoresTest.commitsThatAreGivenUpAreNamedThoughTheirCopiesAreLost`, which failed without the fix.

**Cost.** None.
