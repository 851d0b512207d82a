# Padding to 1 MB failed on 1,500 rows

**Found by** a tester, a model, who gave it as a lead.

**How it showed.** The job failed with "A function makes more text than fits in a worker", though each row was within
the limits.

**Cause.** A function may make 256 MiB of one batch.

**Fix.** An expression that fails was already evaluated again row by row, to name the row. If no row fails, those
results now count. A batch whose final results take over 256 MiB still fails, since `Project` cannot divide one.

**Test.** `GuardsTest.textsMayBeTooLongTogetherIfTheirResultsAreShort`.

**Cost.** None for a batch that fits.
