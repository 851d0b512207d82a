# An error quoted a value that its user had lost the right to read

**Found by** the tester who followed up others' leads, a model that wrote none of the code.

**How it showed.** A query of a view was queued, and its user lost his right on the table behind it. The query went on through the view, and
its error quoted a hidden column.

**Cause.** Whether a job is concealed was decided once, at its submit.

**Fix.** The leader asks again whenever it judges the job, and logs that it is concealed from then on. The mark must be in the log, since a
job's reads are dropped when it ends.

**Test.** `RunningRightsTest.aJobIsConcealedOnceItsUserReadsOnlyThroughAView`.

**Cost.** It needs level 6.
