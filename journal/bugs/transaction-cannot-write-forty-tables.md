# A transaction could write 1,000 tables by the manual, but could not update 40

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was stress.

**How it showed.** It was refused, as in "the job has 281 stages and 281 tasks, and may have 256". The refusal of 999
`TRUNCATE`s took 49 CPU-s.

**Cause.** All statements share one job, and an `UPDATE` takes seven stages. Each statement's plan was also rewritten
once for every table, to find what it reads there.

**Fix.** A job gets ten more stages for each further input of its commit stage. No chain of stages may be longer than
before, and there may be no more links between them, since those bound the leader's recursion and memory. Only the plans
that scan a table are rewritten for it.

Raising the limit was not enough. With 7,001 stages the job was 13% done after three minutes, and every sample of the
leader's thread was in a report, which looked at all earlier stages for each stage. With that mended, transactions on
1,000 tables committed in 54 s for `INSERT`, 164 s for `UPDATE` and 90 s for `TRUNCATE`. Those are single runs, with one
scheduler, four workers and the client on four cores that tests were using too.

**Test.** `SubmittedPlansTest.aTransactionHasStagesForAThousandTables` checks the limits. The commits of 1,000 tables
were run by hand.

**Cost.** Such a job's status is large, and the leader walks its stages on many events.
