# A `CASE` on a long array crashed its task

**Found by** a tester of the fixes for queries, a model. No release had it.

**How it showed.** `transform(a, x -> coalesce(nullif(x, 1), array_max(a)))` failed with an index out of bounds if `a` had over 1 KiB.

**Cause.** [`OncePerValue`](element-of-a-long-array-costs-its-length.md) took the first row of every column, but a branch of a `CASE` was given rows only in the columns that it reads.

**Fix.** It takes only the columns that it reads. A branch has since stopped giving empty columns, which hid the fault, so the tests were not seen to fail.

**Test.** Two queries of `LongValuesTest.longArraysCostAboutAsMuchAsShortOnes`, and the tester's script.

**Cost.** None.
