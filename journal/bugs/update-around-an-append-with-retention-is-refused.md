# A sound update was refused if an append with a retention ran between its steps

**Found by** a tester of the fixes, a model. The first form of the [record of columns](../where-columns-come-from.md) had brought it in, and no release had it.

**How it showed.** An update by `coalesce` was refused after `total WHERE day > … UNION ALL new`.

**Cause.** That is also the plan of an upsert by a filter.

**Fix.** A filter of nothing but lower bounds counts as a retention, and the rows that join after it as new ones. An upsert of the lowest keys by `id > 1` has that plan too, and goes unnoticed as the job in between unless its rows come from the table.

**Test.** `LateStepsTest`.
