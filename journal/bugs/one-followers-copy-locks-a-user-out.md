# One follower's wrong note locked a user out of the whole cluster

**Since 0.7.0 [users are in the log](../users-in-the-log.md),** and the code and the tests that this entry names are gone.

**Found by** the tester of the fixes to rights, a model that wrote none of the code. [Telling other members of leavers](scheduler-that-was-down-notes-no-leaver.md) caused it, and it was never released.

**How it showed.** A follower was down while a removed user came back and changed her token, or its copy of a change of token stalled. The leader then refused her new token and cancelled her job.

**Cause.** Any one member's word was believed, although it may be older than the listener's own.

**Fix.** A name has left only if most of the other members say so. Among three that is both, and a member that restarts has to hear from both anyway before it votes.

**Test.** `LeaversTest.aNameHasLeftOnlyIfMostOtherMembersSaySo`.

**Still open,** each with a marked test in `LeaversTest`. If two of three members missed a removal, neither learns of it. The follower with the wrong note still refuses her, and cancels her jobs if it leads, until her line says `# inherits`.
