# A day of three steps that 0.3.0 ran still replaced a newer one

**Found by** a tester of the fixes, a model, who read the change and then showed it on real processes.

**How it showed.** The forgotten steps were run again in order, and all exited 0.

**Cause.** The middle step was known only by its ETags, so its new result counted as new work, and the last step saw a changed source.

**Fix.** A job that runs while it is in doubt takes the work of its key's last result, so its readers are in doubt too.

**Test.** `UpgradedKeysTest.theDoubtPassesThroughAMiddleStep`.
