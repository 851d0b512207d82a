# An untrusted user's next try was not checked against the one before

**Found by.** The table checker, which a model wrote that wrote none of the code, at seed 9403.

**How it showed.** Two sends of one keyed `MERGE` overlapped and met a conflict. The job that committed had the second send's text, yet that send was told that it was the repeat.

**Cause.** The reports were right and the text was wrong. The second send had joined the first, and its planner made the next try. That try takes its text and its notes from the recipe of the one before, but the scheduler
left the recipe out of its answers to a user who is not trusted, also when a gateway asked for them.

The same cause lost rows. With no notes, such a user's `CREATE OR REPLACE TABLE … AS SELECT localtimestamp` was tried again with its old clock, over a newer table.

**Fix.** A request that comes through a gateway gets the recipe. The gateway does not pass it on.

**Test.** In `GatewayOutcomeTest`, `aTryThatAJoinedSendMakesIsStillTheFirstSends` and `anUntrustedUsersNextTryDoesNotBringBackAnOlderTime`. Both were seen to fail without the fix.

**Cost.** Such a statement is now refused for those users too.
