# Another user's retry applied an append again

**Found by** a tester of the retry rule, a model that did not write it. It was shown on a running cluster.

**How it showed.** One user appended a day with `--key co --retry`. An administrator sent the same command, which exited with 0 and left that day's row twice.

**Cause.** An output's key belongs to its user, so it was new to the administrator, who may replace anybody's output. A table's key belongs to the whole catalog, and has no such gap.

| Option | |
|---|---|
| Share outputs' keys among all users | Two users who both say `daily` at different paths would collide, and the marks of stored keys name their user |
| Return the other user's job | The two may mean different work, and `rerun` would then need the histories of both |
| **Refuse a key under which another user has published at the same path** | Chosen. A path has one owner, so few requests can meet it |

**Test.** `RetriedAppendTest.anotherUsersRetryDoesNotAppendAgain`.

**Beyond the log's results** only the key's mark is left, which is found by its user's name. Since 0.6.0 the leader also looks for the marks of the path's owner and of each administrator, who alone may write there.
A new mark by path would not have covered stored keys. That costs a listing for each of them when a new key replaces a path. It missed a user who was no longer an administrator, until 0.7.0 kept [every user that there has been](../users-in-the-log.md), with whether they ever were one.
The test is `RetryOptionsTest.anotherUsersKeyOfWhichOnlyTheMarkIsLeftDoesNotRunAgain`, and the one after it. An administrator who was demoted or removed before level 7 is still missed.
