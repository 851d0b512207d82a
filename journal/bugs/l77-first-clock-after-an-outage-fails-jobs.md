# One wrong clock fails waiting jobs if its scheduler starts first

This bug is open. No fix has been tried, and it has no test yet.

**Found by** the tester of the recorded bugs, a model.

**How it showed.** All three schedulers were killed, and the first to return was seven hours ahead. A queued job then failed on its deadline of six.

**Cause.** `MemberClock.alignWith` has each starting member take the time of one that is already up.
