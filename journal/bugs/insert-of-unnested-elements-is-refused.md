# A write of the elements of an UNNEST failed

**Found by** a tester of the fixes, a model. No release had it.

**How it showed.** `INSERT INTO t SELECT v FROM UNNEST(ARRAY[1, 2]) u (v)` failed with "Column 0 of (…) is not a ARRAY(INTEGER)".

**Cause.** Where an array had no [witness](../rounding-on-the-way-to-a-table.md), `StoredRoundings` left the array's type on the column of its elements. Each `UNNEST` in the tests of that check had a rounding.

**Fix.** The column takes the type that the `UNNEST` gives it.

**Test.** `StoredQueriesTest` runs queries with and without the check. Seven of its eleven forms of `UNNEST` failed before the fix. Its random queries passed.

**Cost.** One line.
