# One wrong clock failed waiting jobs if its scheduler started first

**Found by** the tester of the recorded bugs, a model.

**How it showed.** All three schedulers were killed, and the first to return was seven hours ahead. A queued job then failed on its deadline of six.

**Cause.** Each starting member took the time of one that was already up.

**Fix.** A member says whether its time is only its own, and nobody copies such a time. The first leader takes the median of all, or the earlier of two.

**Test.** `SkewedClocksTest.oneWrongClockIsOutvotedAlthoughItsMemberStartsFirst`.

**Cost.** The first leader after an outage of all asks the others before it leads. That takes up to 3 s if one is silent.

## The job then waited

The member with the wrong clock led, and signed its requests by its machine's time. The store and the platform refuse one that is over 15 minutes off. Any member with such a clock stopped all jobs once it was elected.

A member now works and signs by [the time of most clocks](../one-clock-for-a-job.md#a-leader-whose-machine-is-wrong). `WrongLeaderTest`, `MajorityTimeTest.theStoreHasOneVoteOnSignatures` and
`CloudConditionsTest.requestsAreSignedByTheGivenClockWhichHearsTheStores` cover that. Mayfly's own servers now send a `Date` header, as S3 does.

**Still open.** A single scheduler whose clock is over 15 minutes wrong is refused by the store, and its jobs wait. `MajorityTimeTest.aLoneSchedulerWithAWrongClockSignsByTheStores` is marked.
With two clocks that differ, it can't tell which is wrong. To sign by the store's would end the wait, but the scheduler would then [misdate commits](commit-under-fast-clocks-is-dated-in-the-future.md) by hours, which is worse.
