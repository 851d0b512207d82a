# One wrong clock failed waiting jobs if its scheduler started first

**Found by** the tester of the recorded bugs, a model.

**How it showed.** All three schedulers were killed, and the first to return was seven hours ahead. A queued job then failed on its deadline of six.

**Cause.** Each starting member took the time of one that was already up.

**Fix.** A member says whether its time is only its own, and nobody copies such a time. The first leader takes the median of all, or the earlier of two.

**Test.** `SkewedClocksTest.oneWrongClockIsOutvotedAlthoughItsMemberStartsFirst`.

**Cost.** The first leader after an outage of all asks the others before it leads. That takes up to 3 s if one is silent.

**Still open.** The tester's script does not pass yet. Its job no longer fails, but the member with the wrong clock leads, and signs its requests to storage by its machine's time. The store refuses
a time that is over 15 minutes off, so the job waits. Signing by the cluster's time has not been tried, and this part has no test.
