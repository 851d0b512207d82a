# A later day's folder made an earlier day's retry run again

**Found by** the model that mended the comparison of inputs, while it looked for the same mistake elsewhere. By reading, 0.3.0 has it too.

**How it showed.** Each day read one table with `WHERE day = N`, and replaced one output. With no fault, the two days were repeated in order. Day 1 ran again, day 2 returned its job, and the output stayed at day 1. Both exited 0.

**Cause.** A job's input was every file of its tables, so day 2's folder was a change to day 1.

**Fix.** Only the folders that a scan reads count, as they already did for the outputs that a job is made from. A location that job code resolves by itself counts whole.

**Test.** `CopiedBucketTest.aDayIsKnownByTheFoldersThatItsFilterReads`, for files and for outputs.

**Cost.** A table with no column list takes its columns from all its files, and a change to those in a skipped folder no longer runs the job again. A filter on a stored column skips no file, so a new file is still a change to every day.
