# A large log entry on a slow link deposed one leader after another

**Found by** a tester of the core, a model. The fix for [a hung disk](leader-with-a-hung-disk-keeps-leading.md) had caused it, and no release had it.

**How it showed.** With 20 Mbit/s between members, a checkpoint of 21 MB never committed. Each leader gave way after 7 s, and the worker repeated
it to the next. A large plan is one entry too.

**Cause.** `StallWatch` counted only whole entries as progress. A call to another member also had 30 s in all, however long its request.

**Fix.** A member that is receiving a long request says so four times a second. That, or the sender's own writes, restarts the call's limit and
counts as the leader's progress, unless committed entries wait to be applied. The writes alone would not do, since buffers take megabytes at once.

**Test.** `GivingWayTest.butNotOneWhoseEntryIsStillCrossingASlowLink`. The script's job succeeds with no election.

**Cost.** One more kind of frame between members. Later records wait behind the long one.
