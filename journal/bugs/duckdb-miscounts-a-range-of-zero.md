# RandomQueryTest failed in one run of a hundred, because its reference was wrong

**Found by** CI.

**How it showed.** Seed 106 has `count(at_time) OVER (PARTITION BY k, b ORDER BY k DESC NULLS LAST RANGE BETWEEN
UNBOUNDED PRECEDING AND 0 PRECEDING)`. Asked 1,500 times, DuckDB gave two rows a count of 0 in 16 answers, and 1 in the
rest. All rows of a partition are peers here, so the frame is the whole partition and 1 is right.

**Cause.** A fault in DuckDB's search for the end of a `RANGE` with an offset. With `CURRENT ROW`, `1 PRECEDING` or `1
FOLLOWING` in that place, all 1,500 answers agreed.

**Fix.** DuckDB gets `CURRENT ROW` for an offset of zero, which means the same and needs no search. Mayfly still gets
the same query from the same seed, and nothing is tried twice.

**Test.** `RandomQueryTest.windowsAndAggregatesAgreeWithDuckDb`. `LargeGroupsTest` draws from the same generator, and
has the same change.

**Cost.** None.
