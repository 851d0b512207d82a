# Padding to 1 MB failed on 1,500 rows

**Found by** a tester, a model, who gave it as a lead.

**How it showed.** The job failed with "A function makes more text than fits in a worker", though each row was within
the limits.

**Cause.** A function may make 256 MiB of one batch.

**Fix.** An expression that fails was already evaluated again row by row, to name the row. If no row fails, those
results now count. Where those results are long themselves, `Project` divides the batch. It starts again with one row, and doubles that until its results take about 1 MiB.
A checkpoint holds the rows that it has yet to compute.

**Test.** `GuardsTest.textsMayBeTooLongTogetherIfTheirResultsAreShort`, and `LongValuesTest.aBatchMayMakeMoreTextThanFitsAtOnce`, which failed before batches were divided.

**Cost.** A byte in each checkpoint for each projection. The first batch that is too long wastes 256 MiB of work.
