# After one copy, every later run of a fixed key read its unchanged files through the client

**Found by** a tester of the fixes, a model, who read the change and then showed it on real processes.

**How it showed.** Each day's submit read 1.2 GB, and took 7 s instead of 1.7 s.

**Cause.** The client sent the earlier hash for files that were the same, so each new result kept the ETags from before the copy.

**Fix.** It sends both hashes, and a new result keeps the present one.

**Test.** `KeptDaysTest.aJobThatRunsAfterACopyKeepsItsOwnListing`.
