# Braces read an old output beside a newer put

**Found by.** A tester of the fix for [plans from one state](../planning-from-one-state.md), a model that wrote none of the code. It was never released.

**How it showed.** A job moved day 1 from `logs` into `archive`, and a put then replaced it in `logs`. A query of `{logs,archive}`
that overlapped both had no day 1, in a bucket with 300 other files.

**Cause.** To spare large tables a second listing, one with over 256 files was taken for a table of files, whose outputs are left out. But braces list
the folder around all their names. So the put was corrected in the listing, and the output was not. Below that size the whole listings were compared, and changes elsewhere in the
bucket could have starved the query.

**Fix.** Any listing that shows a manifest of the plan's locations, or that braces led to, is taken again. Only those manifests are compared, and only once the
puts have settled, so that a long listing is not repeated for each put.

**Test.** `BucketStateTest.aResultIsSeenBeforeALaterPutAmongManyOtherFiles` and `changesBesideItsTablesStarveNoQuery`.

**Cost.** A query with braces, or of files with an output among them, lists its tables twice.
