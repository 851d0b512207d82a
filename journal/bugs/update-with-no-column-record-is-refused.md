# An update whose record of columns was too large was refused

**Found by** a tester of the fixes, a model. The first form of the [record of columns](../where-columns-come-from.md) had brought it in, and no release had it.

**How it showed.** A table had 60 shares of its row's sum, or 1,600 columns. Its update by a left join was refused after an append.

**Cause.** A job with no record could do anything, and the older proof by levels had been removed.

**Fix.** Such a job is judged by its levels again. A column with over 16 ways has one for each table, so the shares now fit.

**Test.** `StaleInputsTest.aTableMayGetNewRowsBetweenItsUseAndItsUpdate` and `PlanColumnsTest`.
