# A late line in a scheduler's log hid why it had not started

**Found by** a model's rerun of the script for [a damaged segment](damaged-segment-hangs-three-members.md), once, on a busy machine.

**How it showed.** `up` failed with "RejectedExecutionException: event executor terminated", and did not name the damaged file.

**Cause.** `up` quotes the last line of a failed node's log. A scheduler that fails to start closes its invoker, whose threads can log that exception afterwards.
The log of that run was not kept, so this order is inferred.

**Fix.** The scheduler's own line, which starts with `mayfly scheduler:`, is preferred to any other.

**Test.** `NodeProcessTest.aProgramsOwnLastWordIsTheCauseThoughAThreadLogsAfterIt`.
