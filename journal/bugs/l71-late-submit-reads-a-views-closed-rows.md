# A query that was admitted after a refresh read the rows of a dropped table

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** A query's plan was held back while the table behind its materialized view was dropped and made again, and the view was
refreshed. It then returned the dropped table's row.

**Cause.** A read of any version was judged by the sources of the newest.

**Fix.** A view records since which version its sources are the same. A read of an earlier one meets a conflict at admission, and is planned
again. Admitting only the newest version would have let frequent refreshes starve a query that is slow to plan.

**Test.** `RowOriginsTest.aLateQueryOfRowsThatWereClosedIsPlannedAgain`.

**Cost.** Below level 6, only the newest version is admitted.
