# Python's `read` and a query gave different rows for one folder

**Found by** a tester, a model that wrote none of the code, whose part was the recorded bugs.

**How it showed.** An output at `daily/day=2027-01-05` had a column `day` with another date. A query gave the folder's,
and `read` gave the stored one.

**Cause.** `_with_folders` used a folder only for a column that the output lacked.

**Fix.** The column keeps its type and takes the folder's value, as in a query.

The first fix did that to `Job.read` too, as a tester pointed out. One version is again read as its job wrote it.

**Test.** `test_a_folder_outranks_a_stored_column_as_in_a_query` in the Python package.

**Cost.** `read` now fails, as a query does, if the folder's text is no value of the column's type.
