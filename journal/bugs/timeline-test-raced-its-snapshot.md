# A test of the page raced its snapshot

**Found by** a full run of the tests, once in six.

**How it showed.** `aTimelineSaysWhenItLacksAttempts` restarted a scheduler, and the page did not say that attempts were missing.

**Cause.** The test needs a snapshot from after the attempt, and did not wait for one. Snapshots are taken in the background, and without one the log's replay gives the whole timeline. That is inferred from the code.

**Fix.** The test waits for two newer snapshots. Its assertion is the same.

**Test.** `PageTruthTest.aTimelineSaysWhenItLacksAttempts`.
