# A submit that a loss had refused kept its output path

**Found by** the history checker, at seed 8102, which a model ran.

**How it showed.** A job was reserved half a second before the leader noticed an old bucket. Its submit was refused, and so was its release. Once the right disk was back, the path stayed taken until the reservation expired.

**Cause.** During a loss the leader refused every request about jobs, releases included.

**Fix.** A release is logged even then, as that of a put already was. It only ends a reservation, which expiry or `accept-loss` would do too. Its answer is still a refusal, since a stale log must say nothing of a job.

**Test.** `ReservingOnAnOldDiskTest.aTryThatIsGivenUpWhileTheDiskIsAwayHoldsNothingOnceItIsBack`.
