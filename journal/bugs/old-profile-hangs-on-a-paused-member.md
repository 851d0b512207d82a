# After a replacement, an old profile never left a paused member

**Found by** a tester of the operator's tools, a model.

**How it showed.** The new member led, and a follower was paused. A profile without the new address asked that follower, and failed after 120 s.

**Cause.** A pending call left only for a member of its profile that said that it led.

**Fix.** It also asks the member that a follower names, and leaves once that one says that it leads.

**Test.** `SchedulerApiTest.leavesAPausedMemberForALeaderThatTheProfileLacks`.
