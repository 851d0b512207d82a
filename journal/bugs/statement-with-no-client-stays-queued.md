# A statement that meets a conflict with no client stays queued

**Found by.** The tester of recorded bugs, a model that wrote none of the code. Another such tester showed it for a gateway's
write.

**How it showed.** A detached statement, or one whose client has left its gateway, stays queued past its deadline.

**Cause.** Only a client can plan. A gateway holds no user's token between requests, and the scheduler parses no SQL.

**Fix.** **This is open,** and no fix has been tried. The leader could close the next try's key at the deadline, which would end
the statement but not run it.

**Test.** `StatementLineTest.aStatementThatNobodyPlansAgainEnds`, marked as expected to fail.

**Cost.** None.
