# `doctor` said that a scheduler followed while it was cut off

**Found by.** The tester of operations, a model that wrote none of the code.

**How it showed.** One member's Raft connections were cut, and its API still answered. `doctor` exited 0 and said that it followed.
The manual has operators restart the other two on that word, which stops such a cluster.

**Cause.** Any member that did not lead and was not waiting to take part was called a follower.

**Fix.** A member that still knows of no leader after 5 s fails the check.

**Test.** `CommandLineIT.aSchedulerThatReachesNoOtherIsNotSaidToFollow`.

**Cost.** `doctor` takes 5 s more for each such member.
