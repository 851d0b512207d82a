# A job whose cost limit was raised as it met a daily cap hung

**Found by.** The tester of the core, a model that wrote none of the code.

**How it showed.** The job neither ran nor failed, even after the cap was removed, and its table's other writers waited
for it.

**Cause.** The leader kept its stage shut and proposed one failure. The log refused that, since the limit had risen, and
nothing asked again.

**Fix.** Four times a second the leader asks again about every stage that is ready and was not allowed to open, whatever
the reason was.

**Test.** `SpendingCapTest.aJobWhoseCostLimitIsRaisedAsItMeetsTheCapStillFails`.

**Cost.** One look at each such job in every review.
