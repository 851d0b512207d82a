# A copy that picks one of a day's two changed copies is refused

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** Its request is that of a job which loses rows, so it stays refused by default. The caller can now declare it sound with `--allow-loop`, which the refusal names. The test is `CleanedUpInputTest.aCopyMayPickOneOfADaysTwoChangedCopies`.

## As it stood in 0.4.0

**Found by** the tester of the last history, a model. 0.3.0 runs it.

**How it shows.** Each day two models score the whole total, and a copy reads `scores/*` and picks one by stored columns. From the second day it is refused, though nothing is late. No row is lost.

**Cause.** The fix of [late-copy-of-changed-rows-drops-a-day](late-copy-of-changed-rows-drops-a-day.md) takes two changed copies of one version for two days.

**Open.** Both send the same request. The fix stays, since that bug loses a day.

**Test,** expected to fail: `CleanedUpInputTest.aCopyMayPickOneOfADaysTwoChangedCopies`.
