# A refresh stored nulls for a JSON key that no file had

**Found by** a tester of the recorded bugs, a model.

**How it showed.** A producer renamed `amount`, and the last day with the old name expired. The refresh succeeded with a
null total, though the view's query failed and named the column.

**Cause.** A job that reused any part took every column for found, since the earlier refresh had succeeded. That proves
nothing once a part has gone, or if there were no rows.

**Fix.** Parts are reused only if each column is known to be in some file. That holds if the last refresh had rows and
all of its parts remain, or if the first rows of one of the last three parts show the columns. Otherwise the job reads
everything, and judges as the query does. Keeping each part's columns with it would never read too much, but a scan's
findings go to the scheduler and not to the task that stores the parts' index. That was not built.

**Test.** `RefreshTest.aKeyThatNoFileHasFailsARefreshAsItDoesTheQuery`.

**Cost.** Up to three small reads while a refresh is planned. A view of a rare key is computed in full whenever a part
changes or goes, unless its table has `missing_columns = 'null'`. The refresh's note says so.
