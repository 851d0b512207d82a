# A job that was cancelled just after an outage was billed for it

**Found by** a model that read the code. After 3 s of work and an hour with no leader, a job showed 3,603 worker-seconds.

**Cause.** Only the record that ends one lease can say for how long its worker was gone. A cancel ends them all, and billed each in full.

**Fix.** Before a cancel, the leader ends the leases of those workers that have not dialled it.

**Test.** `JobLimitsTest.aJobThatIsCancelledJustAfterAnOutageIsNotBilledForIt`.

**Cost.** A live worker that has yet to dial the new leader is billed only until its last checkpoint.
