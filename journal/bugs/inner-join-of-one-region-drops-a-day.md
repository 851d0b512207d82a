# A late inner join of a part of the table dropped the rows added since

**Found by** a tester of the fixes, a model. The first form of the [record of columns](../where-columns-come-from.md) had brought it in, and no release had it.

**How it showed.** One region was joined with old sums, and the others were passed on by a second branch. A row that had been appended meanwhile was gone after exit 0.

**Cause.** The step was refused only if every way of the current rows went through the join.

**Fix.** It is refused if any does, unless another way keeps every row. The rule now lists what is safe: current rows may be dropped only for their own values.

**Test.** `LateStepsTest`.
