# A scheduler kept the clock that it started with, and failed sound jobs

**Found by** the tester of operations, a model.

**How it showed.** A follower started while its machine's clock was 8 h ahead. Long after the clock was set right it took
over, and failed a job of 20 s for passing its deadline. At 1 h behind, it refused submits.

**Cause.** The scheduler read the wall clock once, and added the monotonic clock from then on, so that a step would end no
lease. Leases have long had a clock of their own, which only ticks advance.

**Fix.** `MemberClock` follows the machine. Only a step forward waits, for as long as this member leads and has unfinished
jobs, because it would be added to their age and their cost.

**Test.** `MemberClockTest`.

**Cost.** At first [it refused submits](woken-leader-refuses-every-submit.md) while it held a step back. A leader whose clock is wrong when it takes over still judges deadlines by it.
