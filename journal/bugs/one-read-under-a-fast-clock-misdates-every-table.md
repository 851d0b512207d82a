# One read under a fast clock had every table's later commits dated in the future

**Found by** a tester of this release's fixes, a model that wrote none of the code. It was a regression of
[the fix for failovers](time-travel-after-a-failover.md).

**How it showed.** The leader and a client shared a clock that was ten minutes fast, and the client sent one query as of
a minute ago. After the clock was put right, a query as of a second ago returned a deleted row of another table.

**Cause.** The query's time was logged, and every later commit was dated after it, whatever the clocks said by then.

**Fix.** Each member asks the others for their machines' times, and `MajorityTime` dates commits. It takes the leader's
machine's time unless most machines are on one side of that. The logged time binds only if most machines have nearly
reached it. [The time of a commit](../the-time-of-a-commit.md#whose-clock) has the options.

**Tests.** `MajorityTimeTest`, `CommitTimesTest` and
`SkewedClocksTest.aLeaderWhoseMachineIsOutvotedAnswersForNoTimeThatIsYetToCome`.

**Cost.** One small request a second from each member to each other one. The query that had the wrong time can give
other rows when it is repeated. Commits of the last three seconds before that time are dated at it.
