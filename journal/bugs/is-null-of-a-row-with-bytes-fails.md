# IS NULL of a row failed if its first field was VARBINARY

**Found by** a tester of scans, a model.

**How it showed.** `WHERE attachment IS NULL` failed because a digest in that row "is not UTF-8".

**Cause.** If no field of a struct is wanted, one leaf is read to tell where it is null. Its values were converted too,
and so could be refused.

**Fix.** Only the levels of that leaf are decoded.

**Test.** `SurvivingRowsTest.whetherARowIsNullNeedsNoValueOfItsFields`, also for a time with nanoseconds.

**Cost.** None.
