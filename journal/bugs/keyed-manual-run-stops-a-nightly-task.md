# One run by hand with a key stopped a nightly task on every later night

**Found by** a tester of the fixes, a model. 0.3.0 ran it.

**How it showed.** A task's source had new rows each night from unchanged files. After somebody replaced its output with `--key` and no `--retry`, it was refused every night.

**Cause.** Any result with a key counted as a later task.

**Fix.** Only one with `--retry` does.

**Test.** `KeptDaysTest.aSourceWithOtherRowsIsFollowedPastARunByHandButNotPastALaterTask`.

**Cost.** If another key with `--retry` replaces that output, the task has to keep its new key from then on.
