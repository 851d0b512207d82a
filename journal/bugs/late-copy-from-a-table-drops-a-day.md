# A late copy of a day that was staged in a table dropped a later day

**Found by.** A tester, a model that wrote none of the code, before 0.5.0 was released.

**How it showed.** Each day stored the output `total` and its new rows in a table of its own, and a query under `--key --retry` copied that table back. Day 1's copy failed, day 2 ran, and the copy was
retried. It exited with 0, and `total` lacked day 2. With the days staged in outputs, the same retry was refused.

**Cause.** The lineage holds only outputs, so a table looked like fresh input. A second fault lay beside it. A job that reads more outputs than its reservation can name was meant to need `--allow-loop`,
but only jobs that read its result were refused, and not the job itself. That was shown in the scheduler's tests, and not on a cluster.

| Option | |
|---|---|
| State it as a limit, as the manual did | The cluster runs both jobs, so it can know |
| Put tables' versions in the lineage | It refuses the least. But every commit would take one of its 100,000 places, and would need a receipt |
| Refuse every job that replaces a path from a table | It stops reports of tables that were loaded from files, which close no loop |
| **One bit for each table: it has had rows from an output** | Chosen. None of these was timed |

A query that reads such a table has a history that is not known, and so has its result. The bit does not say which output, and is never cleared. So a sound report of such a table needs `--allow-loop` to replace its path.
So may the jobs after it, and their `--on-change rerun` is refused once that report is newer than their own result.

**Tests.** `RetryOptionsTest.aLateCopyOfADayThatWasStagedInATableIsRefused` and `RetriedAppendTest.norDoesOneWhoseJobCouldNotNameAllThatItRead`.
