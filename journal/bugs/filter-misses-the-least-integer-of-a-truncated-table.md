# A filter missed the least integer of another engine's truncated table

**Found by** a tester of other engines, a model.

**How it showed.** In a table of Spark's with `truncate(10, x)`, neither `x = -2147483648` nor `x < 0` found that row.

**Cause.** Spark's truncation overflows, and gives the file the partition 2147483646. Any upper limit on `x` then ruled
it out.

**Fix.** A comparison that may want such a number also keeps the partitions within one width of the greatest `INTEGER`
or `BIGINT`.

**Test.** `OutsideTablesTest.aFilterFindsAnIntegerWhoseTruncationOverflowed`, on a table of three rows that Spark 4.1
wrote.

**Cost.** Those partitions are read for such filters even if their numbers really are that large.
