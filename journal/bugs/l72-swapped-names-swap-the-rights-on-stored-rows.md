# Tables that swapped names in mid-refresh swapped the rights on stored rows

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** Two tables behind a materialized view swapped names while its refresh was queued. A `REVOKE` on the first then left its
rows open.

**Cause.** The seal recorded each source under the name that it had by then.

**Fix.** Each read is logged with the name by which it was planned, and the seal records that. The rows are then closed until the next
refresh.

**Test.** `RowOriginsTest.tablesThatSwapNamesInMidRefreshCloseTheRows`.

**Cost.** It needs level 6.
