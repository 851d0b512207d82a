# An empty `--output` dropped a Java append's key

**Found by** the tester of clients and histories, a model that wrote none of the code.

**How it showed.** `submit --key K --output ''` appended, and so did its repeat with no `--output`.

**Cause.** The empty path also stands for a change of tables, so the job was planned as an append with no key.

**Fix.** `PreparedJob.publishingAt` checks its path, and so refuses an empty one.

**Test.** `OneOutcomeTest.anEmptyOutputDoesNotMakeAJavaAppendWithoutItsKey`.

**Cost.** None.
