# A late copy that added subtotals of the table dropped a later day

**Found by** a tester of the fixes, a model. The first form of the [record of columns](../where-columns-come-from.md) had brought it in, and no release had it.

**How it showed.** The copy was `staged UNION ALL` a `GROUP BY` of the total. A row was appended between its two steps, and was gone after exit 0.

**Cause.** Any grouping of the newest version counted as keeping every row.

**Fix.** That is asked of each column, and a summary keeps none.

**Test.** `LateStepsTest`.
