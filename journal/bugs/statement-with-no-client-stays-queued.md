# A statement that meets a conflict with no client stayed queued

**Found by.** The tester of recorded bugs, a model that wrote none of the code. Another such tester showed it for a gateway's
write.

**How it showed.** A detached statement, or one whose client has left its gateway, stays queued past its deadline.

**Cause.** Only a client can plan. A gateway holds no user's token between requests, and the scheduler parses no SQL.

**Fix.** At the deadline the leader closes the next try's key, with the two records that a client would use. The statement then fails
with `EXCEEDED_TIME_LIMIT`. Nobody runs it: a gateway that planned for an absent user would need that user's token.

The tester also reasoned that `mayfly wait` on the statement of a killed dbt run overwrites the rows of its retry. It did. Such a try now
[keeps newer rows](../keeping-newer-work.md#retries-under-a-key).

**Test.** `StatementLineTest.aStatementThatNobodyPlansAgainEndsAtItsDeadline` and
`GatewayOutcomeTest.aWaitForAWriteWhoseClientHasGoneKeepsNewerRows`. Both were seen to fail without the fix.

**Cost.** A `wait` after the deadline no longer runs the statement. The leader looks through the history once a second.
