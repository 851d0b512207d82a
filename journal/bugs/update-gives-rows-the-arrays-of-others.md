# UPDATE and MERGE gave rows the arrays of others, and DELETE removed the wrong rows

**Found by** a tester of scans, a model.

**How it showed.** An `UPDATE` of a range of 5,001 ids committed, and each of those rows then had the `items` of
another. A `DELETE` kept the 52 rows that it should have removed, and removed 52 others.

**Cause.** The scan that finds the rows to change [lost its place in the nested
column](filtered-scan-shifts-nested-columns-or-hangs.md), and the statement stored what it read.

**Fix.** That of the scan. Rows that 0.5.0 stored wrongly stay wrong, but the snapshot before the statement has the
right ones.

**Test.** Those of the scan.

**Cost.** None.
