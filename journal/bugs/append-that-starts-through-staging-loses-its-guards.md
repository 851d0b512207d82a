# An append whose first day went through the shared staging path lost that path's guards

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** A job is now refused if any input was made from an older version of the path that it replaces, or by way of a path that several keys have written, whatever its query does. The test is `RetriedAppendTest.soDoesOneWhoseTotalBeganAtThatPath`.

## As it stood in 0.4.0

**Found by** a tester of the clients, and again by a tester of the core. Both are models.

**How it showed.** A day whose input was mended kept its first rows. Another day was staged over waiting rows, and the lost day's two tasks then exited 0 again.

**Cause.** Of two paths that feed each other, the one with the first version is taken for the table. Here that is the staging path.

**Fix.** Any step whose result has gone nowhere takes changed input, and any key whose rows were staged again is refused. Once the loop has gone round twice,
both of its paths count as staging paths, so waiting rows are guarded at either. Guarding after one round would refuse the second night of a daily job that reads a weekly table made
from its output. Counting any path with three versions was tried first, and the random model then stood still at seed 0, on a forgotten day whose rows were waiting.

**Test.** `RetriedAppendTest`'s three tests that begin `anAppendThatBeganAtItsStagingPath`, and `thatHoldsTooIfTheFirstDayWentThroughTheStagingPath`.

**What is open.** On the append's second day, the next can still be staged over waiting rows, as in
[copy-key-is-spent-on-another-days-rows](copy-key-is-spent-on-another-days-rows.md). `anAppendThatBeganAtItsStagingPathDoesNotAnswerForAnotherDaysRows` marks this as expected to fail.

It has no fix. Its four jobs are a first report, a base that is copied from it, and two daily reports that add the week so far to that base. They have the same plans, paths and versions, and there the fourth must run.
