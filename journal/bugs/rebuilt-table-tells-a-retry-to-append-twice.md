# Once a table was rebuilt, the retry of an append was told to append again

**Found by** a tester of the core, a model.

**How it showed.** Three days were appended in place. The table was removed or lost, and the same commands built it again. A retry of day 2 was then refused, with the advice to use a new key, which doubled the day.

**Cause.** The last day's first result had gone into nothing, so it passed for staged rows that another day had [replaced](copy-key-is-spent-on-another-days-rows.md). The staging step of an append in two jobs was refused in the same way.

**Fix.** Rows at the job's own output never wait for a copy. A result is not replaced by one of a table that has begun anew since.

**Test.** `RetriedAppendTest.everyDayOfARebuiltTotalStillAnswersItsRetry`.
