# A retry returned its old job after the catalog had changed

**Found by.** A tester, a model that wrote none of the code, before 0.5.0 was released.

**How it showed.** `SELECT n FROM a EXCEPT SELECT n FROM b` succeeded under a key, and the two tables then swapped names. The retry returned the old rows with exit 0, and so did `--on-change rerun`.
The same happened to a query of `information_schema` after a table was added. And once a table was dropped, the retry failed without saying that its key had succeeded.

**Cause.** A query's input was the set of ids and versions in its transaction. A rename changes neither, and a query about the catalog declares no read.

**Fix.** The planner notes what each name stood for, and the rows that it took from a system table. Raising the version at a rename was the other option, but it would not have covered system tables.
Hashing every entry that the planner was sent would have refused a list of tables after any insert. The command treats a missing table as it does a missing file.

**Tests.** Three cases of `RetryOptionsTest`, from `tablesThatSwapTheirNamesAreAChange` on.
