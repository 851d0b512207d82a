# A wide query ran the command out of memory

**Found by** a tester of the fixes, a model. The first form of the [record of columns](../where-columns-come-from.md) had brought it in, and no release had it.

**How it showed.** Each of 2,000 columns of an output was divided by the row's sum, and the submit failed with 1 GiB of heap.

**Cause.** Every step held the square of its columns as ways, and the limit was checked only at the end.

**Fix.** A column has at most 16 ways, or one for each table and passage. A result too wide for any record is not followed at all.

**Test.** `PlanColumnsTest`.
